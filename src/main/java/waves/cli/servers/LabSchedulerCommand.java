package waves.cli.servers;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import waves.control.Tuning;
import waves.net.ProcessClock;

@Command(
    name = "lab-scheduler",
    description = "Run a scheduler as a lab does.",
    hidden = true,
    sortOptions = false)
final class LabSchedulerCommand extends SchedulerCommand {
  @Mixin LabServerOptions lab;

  @Option(names = "--shared-cores", description = "Every host runs on this scheduler's few cores.")
  boolean sharedCores;

  @Override
  Tuning tuning() {
    return Tuning.forScale(lab.scale()).onSharedCores(sharedCores);
  }

  @Override
  ProcessClock clock() {
    return lab.clock();
  }
}
