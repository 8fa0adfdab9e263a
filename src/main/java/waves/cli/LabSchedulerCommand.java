package waves.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import waves.net.ProcessClock;

@Command(
    name = "lab-scheduler",
    description = "Run a scheduler as a lab does.",
    hidden = true,
    sortOptions = false)
final class LabSchedulerCommand extends SchedulerCommand {
  @Mixin LabServerOptions lab;

  @Override
  int scale() {
    return lab.scale();
  }

  @Override
  ProcessClock clock() {
    return lab.clock();
  }
}
