package waves.cli.drain;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.cli.common.Exit;
import waves.cli.common.Watch;
import waves.cli.common.When;
import waves.cli.status.DrainsCommand;
import waves.cli.status.DryRuns;
import waves.cli.status.StatusText;
import waves.cli.status.SteeringCommand;
import waves.control.ledger.rows.NamedRequests;
import waves.control.proto.AskDrain;
import waves.control.proto.Command.Builder;
import waves.control.proto.ProgramRun;
import waves.control.proto.SteerDrain;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.Verdict;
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

  @Option(names = "--start", paramLabel = "WHEN", description = "When to begin: " + When.FORMS)
  @Nullable String start;

  @Option(
      names = "--within",
      paramLabel = "TIME",
      description = "Its deadline from its start, such as 20m.")
  @Nullable String within;

  @Option(names = "--priority", paramLabel = "P", description = "Higher goes first. Default: 0.")
  int priority;

  @Option(
      names = "--at-once",
      paramLabel = "N",
      description = "Have at most so many hosts out at a time.")
  @Nullable Integer atOnce;

  @Option(
      names = "--when-empty",
      paramLabel = "PROGRAM",
      description =
          "Run it here with each empty host's name, and give the host back if it ends with 0. A"
              + " failure pauses the drain. It may run twice for a host.")
  @Nullable String program;

  @Option(
      names = "--redundant-storage",
      description =
          "Call a host empty though it serves guests' disks, as their storage survives its loss.")
  boolean redundantStorage;

  @Option(
      names = "--leave-shut-off",
      description =
          "Call a host empty though it holds shut-off VMs, as for a reboot. They stay there.")
  boolean leaveShutOff;

  @Option(names = "--put-back", description = "Once a host is given back, return its VMs to it.")
  boolean putBack;

  @Option(names = "--dry-run", description = "Show the moves and their time, and change nothing.")
  boolean dryRun;

  @Option(names = "--watch", description = "Follow it until it is done. Leaving changes nothing.")
  boolean watch;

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

    @Option(
        names = "--program-ended",
        paramLabel = "HOST",
        description = "Give your word that no --when-empty program works on it any more.")
    @Nullable String programEnded;

    @Option(names = "--pause", paramLabel = "NAME", description = "Stop its moves.")
    @Nullable String pause;

    @Option(names = "--resume", paramLabel = "NAME", description = "Undo a pause.")
    @Nullable String resume;

    @Option(
        names = "--retry",
        paramLabel = "VM",
        description = "Give a blocked or cancelled VM another try.")
    @Nullable String retry;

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
      } else if (programEnded != null) {
        return steer.setProgramEnded(ProgramRun.newBuilder().setHost(programEnded));
      } else if (retry != null) {
        return steer.setRetry(retry);
      } else if (pause != null) {
        return steer.setName(pause).setPause("the operator paused it");
      }
      return resume != null
          ? steer.setName(resume).setResume(true)
          : steer.setName(end).setEnd(true);
    }
  }

  @Override
  public int run(ApiClient client) throws IOException, InterruptedException {
    if (dryRun) {
      if (program != null) {
        WhenEmpty.requireRunnable(program);
      }
      return DryRuns.show(this, client);
    } else if (change != null && change.programEnded != null) {
      WhenEmpty.unlock(cluster, change.programEnded);
    } else if (WhenEmpty.mayHaveRuns()) {
      WhenEmpty.freeEnded(cluster, client, client.drains());
    }
    String drain = NamedRequests.nameOf(scope().setName(name).build());
    if (program == null && !watch) {
      return super.run(client);
    } else if (program != null) {
      WhenEmpty.requireRunnable(program);
      for (DrainStatus known : client.drains()) {
        if (known.name().equals(drain) && known.state() != DrainStatus.State.ENDED) {
          // A second command is refused before it has changed anything.
          new WhenEmpty(cluster, client, known, program, _ -> {}).close();
        }
      }
    }
    output.oneLine = true;
    int status = super.run(client);
    if (status != Exit.OK) {
      return status;
    }
    var follower = new Watch(spec.commandLine().getOut(), output.json);
    if (program == null) {
      status = DrainsCommand.follow(follower, client, drain);
      warnOfChecks(client);
      return status;
    }
    try (var runner =
        new WhenEmpty(
            cluster, client, client.drain(drain), program, spec.commandLine().getErr()::println)) {
      status = follower.follow(runner::next);
      warnOfChecks(client);
      return runner.hasFailed() ? Exit.FAILED : status;
    }
  }

  /** Names the moved guests that may be cut off, whichever drain moved them. */
  private void warnOfChecks(ApiClient client) {
    PrintWriter out = output.json ? spec.commandLine().getErr() : spec.commandLine().getOut();
    try {
      for (Verdict.Caveat caveat : client.status().verdict().caveats()) {
        if (caveat.kind() == Verdict.Kind.UNCHECKED_VMS
            || caveat.kind() == Verdict.Kind.FAILED_CHECKS) {
          out.printf(
              "WARNING: %s: %s. Make sure that they can be reached, then accept them with `waves"
                  + " resume`.%n",
              caveat.words(), StatusText.names(caveat.details(), caveat.count()));
        }
      }
    } catch (IOException e) {
      out.println(
          "WARNING: cannot ask which VMs went unchecked; see `waves status`. " + e.getMessage());
    }
    out.flush();
  }

  private AskDrain.Builder scope() {
    return AskDrain.newBuilder().addAllHosts(hosts).addAllRacks(racks).setHall(hall);
  }

  @Override
  public void ask(Builder command, ApiClient client) throws IOException {
    AskDrain.Builder drain =
        scope()
            .addAllToHalls(to)
            .setStartEpochMs(start == null ? 0 : When.epochMs(start))
            .setWithinS(within == null ? 0 : Times.seconds(within))
            .setRunner(program == null ? "" : WhenEmpty.runner())
            .setPriority(priority)
            .setRedundantStorage(redundantStorage)
            .setLeaveShutOff(leaveShutOff)
            .setPutBack(putBack)
            .setAtOnce(atOnce == null ? 0 : atOnce);
    if (within != null && drain.getWithinS() <= 0) {
      throw new BadInput("--within must be above 0.");
    } else if (atOnce != null && atOnce < 1) {
      throw new BadInput("--at-once must be 1 or more.");
    } else if (change == null) {
      command.setDrain(drain.setName(name));
    } else if (drain.getAllFields().isEmpty() && !watch) {
      command.setSteerDrain(change.of(name));
    } else {
      throw new BadInput("Ask for a drain or change one, but not both in one command.");
    }
  }
}
