package waves.cli.steer;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.control.proto.SetBudget;
import waves.scheduler.api.ApiClient;
import waves.site.BadInput;
import waves.site.Units;

@Command(name = "budget", description = "Lower or raise what migration may put on a link.")
final class BudgetCommand extends SteeringCommand {
  @Parameters(index = "0", paramLabel = "LINK", description = "The link.")
  String link;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "GBPS",
      description = "The new budget, in Gbps.")
  @Nullable Double gbps;

  @Option(names = "--reset", description = "Back to the budget of site.yaml.")
  boolean reset;

  @Override
  public void ask(Builder command, ApiClient client) {
    if (reset == (gbps != null)) {
      throw new BadInput("Give the new budget in Gbps, or else --reset.");
    }
    SetBudget.Builder budget = SetBudget.newBuilder().setLink(link);
    if (gbps != null) {
      budget.setBytesPerS(gbps * Units.GBPS);
    }
    command.setSetBudget(budget);
  }
}
