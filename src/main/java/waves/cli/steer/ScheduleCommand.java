package waves.cli.steer;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.cli.common.When;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.control.proto.SetSchedule;
import waves.scheduler.api.ApiClient;
import waves.site.BadInput;

@Command(name = "schedule", description = "Set or change the start and the deadline.")
final class ScheduleCommand extends SteeringCommand {
  @Option(
      names = "--start",
      paramLabel = "WHEN",
      description = "When moves may begin: " + When.FORMS)
  @Nullable String start;

  @Option(
      names = "--deadline",
      paramLabel = "WHEN",
      description = "When the hall must be empty, in the same forms.")
  @Nullable String deadline;

  @Override
  public void ask(Builder command, ApiClient client) {
    if (start == null && deadline == null) {
      throw new BadInput("Give --start, --deadline or both.");
    }
    SetSchedule.Builder schedule = SetSchedule.newBuilder();
    if (start != null) {
      schedule.setStartEpochMs(When.epochMs(start));
    }
    if (deadline != null) {
      schedule.setDeadlineEpochMs(When.epochMs(deadline));
    }
    command.setSetSchedule(schedule);
  }
}
