package waves.control.ledger;

import com.google.common.collect.Iterables;
import waves.control.proto.DrainPause;
import waves.control.proto.HostDrain;
import waves.control.proto.ProgramRun;
import waves.site.Shell;

/**
 * Records which hosts the operator's programs may be working on. A run never expires, since time
 * says nothing of a program.
 */
public record ProgramRuns(Ledger ledger) {
  /** Why a host is kept, and the way on. */
  public static String words(ProgramRun run) {
    return "a program of %s may be working on %s. Once it has ended, any `waves drain` there frees that host, as does `%s` anywhere"
        .formatted(
            run.getRunner(),
            run.getHost(),
            Shell.option("waves drain --program-ended", run.getHost()));
  }

  void start(String name, ProgramRun run) throws Refusal {
    HostDrain drain = drains().find(name);
    String host = run.getHost();
    if (drain == null || !drain.getOutList().contains(host)) {
      throw new Refusal("drain %s does not have %s out".formatted(name, host));
    } else if (drains().runOn(host) instanceof ProgramRun other) {
      throw new Refusal(words(other));
    } else if (!ledger.fleet().residents(host).isEmpty()) {
      throw new Refusal(host + " is not empty");
    } else if (Iterables.any(
        drain.getPausesList(), pause -> pause.getOwner() != DrainPause.Owner.PROGRAM)) {
      throw new Refusal("drain %s is paused: %s".formatted(name, drain.getPaused()));
    }
    drains().put(drain.toBuilder().addRuns(run).build());
  }

  /** A late word on an earlier run leaves a later one alone. */
  void end(ProgramRun ended) throws Refusal {
    ProgramRun run = drains().runOn(ended.getHost());
    if (run == null && ended.getId().isEmpty()) {
      throw new Refusal("no program is known to work on " + ended.getHost());
    } else if (run != null && (ended.getId().isEmpty() || ended.getId().equals(run.getId()))) {
      HostDrain drain =
          drains().all().stream()
              .filter(one -> one.getRunsList().contains(run))
              .findAny()
              .orElseThrow();
      drains().put(drain.toBuilder().removeRuns(drain.getRunsList().indexOf(run)).build());
    }
  }

  private HostDrains drains() {
    return ledger.fleet().hostDrains();
  }
}
