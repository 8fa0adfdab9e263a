package waves.cli;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.control.proto.AskDrain;
import waves.control.proto.Command.Builder;
import waves.control.proto.SteerDrain;
import waves.scheduler.api.ApiClient;
import waves.site.BadInput;
import waves.site.Times;

@Command(name = "drain", description = "Empty hosts, all at once or a few at a time.")
final class DrainCommand extends SteeringCommand {
  @Option(names = "--host", split = ",", paramLabel = "HOST", description = "Hosts to empty.")
  List<String> hosts = new ArrayList<>();

  @Option(names = "--rack", split = ",", paramLabel = "RACK", description = "Racks to empty.")
  List<String> racks = new ArrayList<>();

  @Option(
      names = "--hall",
      paramLabel = "HALL",
      description = "A hall to empty, or the one that those racks are in.")
  String hall = "";

  @Option(
      names = "--to",
      split = ",",
      paramLabel = "HALL",
      description = "Where the guests may go. Default: the rest of their hall.")
  List<String> to = new ArrayList<>();

  @Option(names = "--name", paramLabel = "NAME", description = "Default: that of what it empties.")
  String name = "";

  @Option(names = "--within", paramLabel = "TIME", description = "Its deadline, such as 20m.")
  @Nullable String within;

  @Option(names = "--priority", paramLabel = "P", description = "Higher goes first. Default: 0.")
  int priority;

  @Option(
      names = "--at-once",
      paramLabel = "N",
      description = "Have at most so many hosts out at a time.")
  @Nullable Integer atOnce;

  @ArgGroup(heading = "Or change a drain:%n")
  @Nullable Change change;

  static final class Change {
    @Option(
        names = "--done",
        paramLabel = "HOST",
        description = "Let an empty host take guests again.")
    @Nullable String done;

    @Option(
        names = "--skip",
        paramLabel = "HOST",
        description = "The same for a host that is not empty.")
    @Nullable String skip;

    @Option(names = "--pause", paramLabel = "NAME", description = "Stop its moves.")
    @Nullable String pause;

    @Option(
        names = "--resume",
        paramLabel = "NAME",
        description = "Go on, with its cancelled VMs too.")
    @Nullable String resume;

    @Option(
        names = "--end",
        paramLabel = "NAME",
        description = "End it, and let all its hosts take guests again.")
    String end = "";

    SteerDrain.Builder of(String drain) {
      SteerDrain.Builder steer = SteerDrain.newBuilder().setName(drain);
      if (done != null) {
        return steer.setDone(done);
      } else if (skip != null) {
        return steer.setSkip(skip);
      } else if (pause != null) {
        return steer.setName(pause).setPause("the operator paused it");
      }
      return resume != null
          ? steer.setName(resume).setResume(true)
          : steer.setName(end).setEnd(true);
    }
  }

  @Override
  void ask(Builder command, ApiClient client) {
    AskDrain.Builder drain =
        AskDrain.newBuilder()
            .addAllHosts(hosts)
            .addAllRacks(racks)
            .setHall(hall)
            .addAllToHalls(to)
            .setWithinS(within == null ? 0 : Times.seconds(within))
            .setPriority(priority)
            .setAtOnce(atOnce == null ? 0 : atOnce);
    if (atOnce != null && atOnce < 1) {
      throw new BadInput("--at-once must be 1 or more.");
    } else if (change == null) {
      command.setDrain(drain.setName(name));
    } else if (drain.getAllFields().isEmpty()) {
      command.setSteerDrain(change.of(name));
    } else {
      throw new BadInput("Ask for a drain or change one, but not both in one command.");
    }
  }
}
