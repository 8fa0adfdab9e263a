package waves.control.leader.leases;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the lanes of one link may put on it, added up afresh. It checks the book of leases, and so
 * uses none of that book's running sums.
 *
 * @param unloggedBytes allowances that have been granted, and that the next leader would not know
 *     of
 */
record LinkTotals(long bytesPerS, long allowanceBytes, long unloggedBytes) {
  /** Those of each of the links, from one pass over the moves. */
  static Map<LinkAccount, LinkTotals> of(Set<LinkAccount> links, List<LeaderAttempt> flights) {
    Map<LinkAccount, long[]> sums = new IdentityHashMap<>();
    links.forEach(link -> sums.put(link, new long[3]));
    for (LeaderAttempt flight : flights) {
      for (LaneLease lane : flight.lease.lanes) {
        for (int i = 0; i < lane.account.links.size(); i++) {
          if (sums.get(lane.account.links.get(i)) instanceof long[] sum) {
            sum[0] += Math.max(lane.grantedBytesPerS, lane.heldBytesPerS);
            sum[1] += Math.max(lane.grantedAllowanceBytes, lane.heldAllowanceBytes);
            sum[2] += Math.max(0, lane.grantedAllowanceBytes - lane.loggedAllowanceBytes);
          }
        }
      }
    }
    return Maps.toMap(
        links,
        link -> {
          long[] sum = requireNonNull(sums.get(link));
          return new LinkTotals(sum[0], sum[1], sum[2]);
        });
  }

  /**
   * Whether a round of grants may go from the earlier totals to these. A budget that has been
   * lowered may be passed for a moment, but nothing is raised meanwhile.
   */
  boolean mayFollow(LinkTotals earlier, long budgetBytesPerS) {
    boolean raised = bytesPerS > earlier.bytesPerS || allowanceBytes > earlier.allowanceBytes;
    return unloggedBytes <= earlier.unloggedBytes
        && (!raised || bytesPerS + allowanceBytes <= budgetBytesPerS);
  }
}
