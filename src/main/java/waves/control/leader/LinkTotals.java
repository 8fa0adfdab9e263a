package waves.control.leader;

import java.util.List;

/**
 * What the lanes of one link may put on it, added up afresh. It checks the book of leases, and so
 * uses none of that book's running sums.
 *
 * @param unloggedBytes allowances that have been granted, and that the next leader would not know
 *     of
 */
record LinkTotals(long bytesPerS, long allowanceBytes, long unloggedBytes) {
  static LinkTotals of(LinkAccount link, List<Flight> flights) {
    long bytesPerS = 0;
    long allowanceBytes = 0;
    long unloggedBytes = 0;
    for (Flight flight : flights) {
      for (LaneLease lane : flight.lease.lanes) {
        if (lane.account.links.contains(link)) {
          bytesPerS += Math.max(lane.grantedBytesPerS, lane.heldBytesPerS);
          allowanceBytes += Math.max(lane.grantedAllowanceBytes, lane.heldAllowanceBytes);
          unloggedBytes += Math.max(0, lane.grantedAllowanceBytes - lane.loggedAllowanceBytes);
        }
      }
    }
    return new LinkTotals(bytesPerS, allowanceBytes, unloggedBytes);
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
