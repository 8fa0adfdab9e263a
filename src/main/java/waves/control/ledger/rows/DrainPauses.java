package waves.control.ledger.rows;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.List;
import waves.control.proto.DrainPause;
import waves.control.proto.DrainPause.Owner;
import waves.control.proto.ProgramFailed;
import waves.control.proto.Request;

/** Keeps one pause of a drain for each owner, so that none overwrites or lifts another's. */
public final class DrainPauses {
  public static final int MOST_REASON_CHARS = 400;

  private DrainPauses() {}

  public static DrainPause by(Owner owner, String why) {
    return DrainPause.newBuilder()
        .setOwner(owner)
        .setReason(Ascii.truncate(why, MOST_REASON_CHARS, "..."))
        .build();
  }

  public static DrainPause after(ProgramFailed run) {
    String why =
        "the program failed on %s, with status %d; repeat the command to try again"
            .formatted(run.getHost(), run.getStatus());
    return by(Owner.PROGRAM, why).toBuilder().setHost(run.getHost()).build();
  }

  /** The operator's, unless it has the words in which the last release reports a failed program. */
  public static DrainPause worded(String why, List<String> hostsOut) {
    return hostsOut.stream()
        .filter(host -> why.startsWith("the program failed on " + host + ", with status "))
        .findAny()
        .map(host -> by(Owner.PROGRAM, why).toBuilder().setHost(host).build())
        .orElseGet(() -> by(Owner.OPERATOR, why));
  }

  /** Whether the drain's start is still to come. */
  public static boolean awaitsStart(Request drain) {
    return Iterables.any(drain.getPausesList(), pause -> pause.getOwner() == Owner.START);
  }

  public static Request.Builder add(Request.Builder drain, DrainPause pause) {
    return summed(lift(drain, pause.getOwner(), pause.getHost()).addPauses(pause));
  }

  public static Request.Builder lift(Request.Builder drain, Owner owner, String host) {
    int place =
        Iterables.indexOf(
            drain.getPausesList(),
            pause -> pause.getOwner() == owner && pause.getHost().equals(host));
    return place < 0 ? drain : summed(drain.removePauses(place));
  }

  private static Request.Builder summed(Request.Builder drain) {
    return drain.setPaused(
        drain.getPausesList().stream()
            .sorted(Comparator.comparing(DrainPause::getOwner))
            .map(DrainPause::getReason)
            .collect(joining("; and ")));
  }
}
