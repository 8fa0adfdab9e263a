package waves.control.ledger;

import com.google.common.collect.Iterables;
import java.util.List;
import waves.control.ledger.rows.NamedRequests;
import waves.control.proto.DrainPause;
import waves.control.proto.ProgramRun;
import waves.control.proto.Request;
import waves.site.Shell;

/**
 * Records which hosts the operator's programs may be working on. A run never expires, since time
 * says nothing of a program.
 */
public record ProgramRuns(Ledger ledger) {
  /** The id of a run that the log may have lost. No machine knows of it, so none ends it. */
  private static final String PRESUMED = "presumed";

  /** Why a host is kept, and the way on. */
  public static String words(ProgramRun run) {
    String frees = Shell.option("waves drain --program-ended", run.getHost());
    return "a program of %s may be working on %s. ".formatted(run.getRunner(), run.getHost())
        + (run.getId().equals(PRESUMED)
            ? "A restore may have lost its record. If none is, run `%s`".formatted(frees)
            : "Once it has ended, any `waves drain` there frees that host, as does `%s` anywhere"
                .formatted(frees));
  }

  /**
   * Keeps each host on which a run may have been lost, once it is found empty: no program is
   * started on another. Says whether there was any.
   */
  boolean presumeLost() {
    boolean any = false;
    for (Request drain : Iterables.filter(drains().open(), one -> one.getUnvouchedCount() > 0)) {
      Request.Builder next = drain.toBuilder().clearUnvouched();
      for (String host : drain.getUnvouchedList()) {
        if (drains().runOn(host) == null && ledger.fleet().residents(host).isEmpty()) {
          next.addRunsBuilder().setHost(host).setId(PRESUMED).setRunner(drain.getRunner());
        } else {
          next.addUnvouched(host);
        }
      }
      if (next.getRunsCount() > drain.getRunsCount()) {
        drains().put(next.build());
        any = true;
      }
    }
    return any;
  }

  /** The operator's resume is the word that no run was lost. */
  static Request.Builder vouchedFor(Request.Builder drain) {
    List<ProgramRun> logged =
        drain.getRunsList().stream().filter(run -> !run.getId().equals(PRESUMED)).toList();
    return drain.clearUnvouched().clearRuns().addAllRuns(logged);
  }

  void start(String name, ProgramRun run) throws Refusal {
    Request drain = drains().find(name);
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
    } else if (ledger.controls().paused()) {
      throw new Refusal(
          "the cluster is paused, so no program starts on %s until `waves resume`".formatted(host));
    }
    drains().put(drain.toBuilder().addRuns(run).build());
  }

  /** A late word on an earlier run leaves a later one alone. */
  void end(ProgramRun ended) throws Refusal {
    ProgramRun run = drains().runOn(ended.getHost());
    if (run == null && ended.getId().isEmpty()) {
      throw new Refusal("no program is known to work on " + ended.getHost());
    } else if (run != null && (ended.getId().isEmpty() || ended.getId().equals(run.getId()))) {
      Request drain =
          drains().all().stream()
              .filter(one -> one.getRunsList().contains(run))
              .findAny()
              .orElseThrow();
      drains().put(drain.toBuilder().removeRuns(drain.getRunsList().indexOf(run)).build());
    }
  }

  private NamedRequests drains() {
    return ledger.fleet().hostDrains();
  }
}
