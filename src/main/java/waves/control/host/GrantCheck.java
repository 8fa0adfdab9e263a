package waves.control.host;

import org.jspecify.annotations.Nullable;
import waves.control.Tuning;
import waves.control.proto.Grant;
import waves.control.proto.Lane;

/** The agent's own check of a grant: its host's leases on a link must fit that link's budget. */
final class GrantCheck {
  private GrantCheck() {}

  /** Why the grant must not be obeyed, if it must not. */
  static @Nullable String objection(Grant grant) {
    for (int i = 0; i < grant.getOrdersCount(); i++) {
      for (Lane lane : grant.getOrders(i).getLanesList()) {
        if (!(lane.getBytesPerS() >= 0 && Double.isFinite(lane.getBytesPerS()))
            || !(lane.getBoostBytesPerS() >= 0 && Double.isFinite(lane.getBoostBytesPerS()))
            || lane.getAllowanceBytes() < 0) {
          return "a lease on %s is not an amount".formatted(lane.getLink());
        }
        if (lane.getBoostBytesPerS() > Tuning.MOST_BOOST * lane.getBytesPerS() + 1) {
          return "a boost on %s is too high for its lease".formatted(lane.getLink());
        }
        if (lane.getBytesPerS() > 0 && !fits(grant, lane.getLink())) {
          return "the leases on %s add up to more than its budget".formatted(lane.getLink());
        }
      }
    }
    return null;
  }

  /** When the last of them was raised, they all fitted in the budget of that moment. */
  private static boolean fits(Grant grant, String link) {
    double bytes = 0;
    long budgetBytesPerS = 0;
    for (int i = 0; i < grant.getOrdersCount(); i++) {
      for (Lane lane : grant.getOrders(i).getLanesList()) {
        if (lane.getBytesPerS() > 0 && lane.getLink().equals(link)) {
          bytes += lane.getBytesPerS() + (double) lane.getAllowanceBytes();
          budgetBytesPerS = Math.max(budgetBytesPerS, lane.getBudgetBytesPerS());
        }
      }
    }
    return budgetBytesPerS == 0 || bytes <= (double) budgetBytesPerS;
  }
}
