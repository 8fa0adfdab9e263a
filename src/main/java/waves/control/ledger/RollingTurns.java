package waves.control.ledger;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import waves.control.ledger.rows.NamedRequests;
import waves.control.proto.Request;
import waves.site.Host;

/** Records how long a rolling drain's hosts take to empty and are kept, for its forecast. */
final class RollingTurns {
  /** Enough for a median, and few enough that the forecast follows a change of pace. */
  private static final int MOST_FINISHED = 15;

  private RollingTurns() {}

  /** Begins the turns of the hosts that the drain has just taken out, and ends the others'. */
  static void follow(Request.Builder drain, Fleet fleet, long epochMs) {
    if (NamedRequests.atOnce(drain) == 0) {
      return;
    }
    Set<String> out = new LinkedHashSet<>(drain.getOutList());
    List<Request.Turn> finished = new ArrayList<>();
    List<Request.Turn> open = new ArrayList<>();
    for (Request.Turn turn : drain.getTurnsList()) {
      if (out.remove(turn.getHost())) {
        open.add(turn);
      } else if (turn.getBackEpochMs() != 0) {
        finished.add(turn);
      } else if (turn.getEmptyEpochMs() != 0) {
        finished.add(turn.toBuilder().setBackEpochMs(epochMs).build());
      }
    }
    drain
        .clearTurns()
        .addAllTurns(
            finished.subList(Math.max(0, finished.size() - MOST_FINISHED), finished.size()))
        .addAllTurns(open);
    drain.setWaitingLeastS(
        drain.getWaitingList().stream().mapToDouble(host -> leastS(fleet, host)).sum());
    for (String host : out) {
      drain.addTurns(
          Request.Turn.newBuilder()
              .setHost(host)
              .setOutEpochMs(epochMs)
              .setLeastS(leastS(fleet, host)));
    }
  }

  static Request.Builder emptied(Request.Builder drain, Set<String> hosts, long epochMs) {
    drain.getTurnsBuilderList().stream()
        .filter(turn -> hosts.contains(turn.getHost()))
        .forEach(turn -> turn.setEmptyEpochMs(epochMs));
    return drain;
  }

  /** A host with few guests is held back by the rate of one stream, and any other by its own. */
  private static double leastS(Fleet fleet, String name) {
    int guests = fleet.residents(name).size();
    return guests > 0 && fleet.findHost(name) instanceof Host host
        ? (double) fleet.index().usedBytes.getOrDefault(name, 0L)
            / Math.min(host.migrationBytesPerS(), guests * fleet.site().limits().streamBytesPerS())
        : 0;
  }
}
