package waves.agent.stream;

import java.util.List;
import waves.agent.compression.EffortChooser;

/**
 * How the source's end of a stream stands, in modelled bytes.
 *
 * @param silentS since the latest frame that the destination has answered was sent
 * @param bufferedBytes memory that has left one hypervisor and not reached the other, but for what
 *     is only a round trip away from that
 * @param deliveredBytes how much of the stream the destination has taken
 * @param leasedBytes all that its leases have given, used or not
 * @param carriedBytes all that it has been charged
 * @param stalledBytes all that it has forgone because answers were late
 * @param backedUp the destination's hypervisor takes less than arrives
 * @param shortOfCores the cores have lately been too few to compress all that its leases carry
 */
public record StreamStatus(
    double silentS,
    long bufferedBytes,
    long deliveredBytes,
    double leasedBytes,
    double carriedBytes,
    double stalledBytes,
    boolean backedUp,
    boolean shortOfCores,
    EffortChooser.Totals compressed,
    List<LaneStatus> lanes) {
  /**
   * A lane that is not closed.
   *
   * @param heldBytes its allowance, or its unacknowledged bytes where they are more
   * @param carriedBytes all that the stream has been charged on this link
   * @param stalledS how long its oldest unanswered frame, or its dialling, has waited
   * @param roundTripS 0 unless it was measured lately
   */
  public record LaneStatus(
      String link, double heldBytes, double carriedBytes, double stalledS, double roundTripS) {}
}
