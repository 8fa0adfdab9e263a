package waves.cli.servers;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import waves.agent.hypervisor.HypervisorDriver;
import waves.lab.hypervisor.StandInDriver;
import waves.net.ProcessClock;

@Command(
    name = "lab-agent",
    description =
        "Run an agent as a lab does. It migrates emulated guests, and can drive --hypervisor"
            + " stand-in:SOCKET.",
    hidden = true,
    sortOptions = false)
final class LabAgentCommand extends AgentCommand {
  @Mixin LabServerOptions lab;

  @Override
  int scale() {
    return lab.scale();
  }

  @Override
  ProcessClock clock() {
    return lab.clock();
  }

  @Override
  HypervisorDriver driver() {
    var standIn = new StandInDriver();
    return standIn.scheme().equals(hypervisor.getScheme())
        ? standIn
        : super.driver().allowingEmulation();
  }
}
