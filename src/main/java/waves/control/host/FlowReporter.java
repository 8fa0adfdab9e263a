package waves.control.host;

import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.flows.FlowSamples;
import waves.control.flows.FlowTable;
import waves.control.proto.FlowSummary;
import waves.control.proto.Grant;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;

/**
 * Decides when the leader is sent the host's flows: each time that the sampling has gone on for
 * twice as long, and at once for a leader that lacks them. A host whose switch has never been heard
 * sends nothing.
 */
final class FlowReporter {
  private static final double LEAST_GAP_S = 1;
  private static final double LONGEST_GAP_S = 900;

  private final FlowTable table = new FlowTable();
  private double sinceS = Side.NEVER;
  private double dueAtS = Side.NEVER;
  private double sentAtS = Double.NEGATIVE_INFINITY;
  private long term;
  private long relist;
  private boolean unwanted;

  void sampled(List<FlowSamples> batch, double spanS, long badDatagrams, double nowS) {
    table.add(batch, spanS);
    table.addBadDatagrams(badDatagrams);
    if (sinceS == Side.NEVER) {
      sinceS = nowS;
      dueAtS = nowS + LEAST_GAP_S;
    }
  }

  void listed(List<Guest> guests) {
    table.follow(
        guests.stream()
            .filter(guest -> guest.getState() == GuestState.RUNNING)
            .map(Guest::getVm)
            .toList());
  }

  /** A leader that holds no listing has lost the connection, and perhaps a summary with it. */
  void granted(Grant grant, double nowS) {
    boolean surveyed = !grant.getNoFlows() && grant.getRelist() != 0 && grant.getRelist() != relist;
    boolean wantedAgain = unwanted && !grant.getNoFlows();
    unwanted = grant.getNoFlows();
    if (sinceS != Side.NEVER
        && !unwanted
        && (surveyed || wantedAgain || grant.getTerm() > term || grant.getListingSeq() == 0)) {
      dueAtS = Math.min(dueAtS, Math.max(nowS, sentAtS + LEAST_GAP_S));
      sinceS = surveyed ? nowS : sinceS;
    }
    term = grant.getTerm();
    relist = surveyed ? grant.getRelist() : relist;
  }

  /** Returns a summary that the leader should be sent. */
  @Nullable FlowSummary advance(double nowS) {
    if (nowS < dueAtS) {
      return null;
    }
    sentAtS = nowS;
    dueAtS = nowS + Math.clamp(nowS - sinceS, LEAST_GAP_S, LONGEST_GAP_S);
    return unwanted ? null : table.summarize();
  }

  double wakeAtS() {
    return dueAtS;
  }
}
