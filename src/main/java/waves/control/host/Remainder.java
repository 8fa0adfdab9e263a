package waves.control.host;

import java.util.List;
import java.util.function.ToDoubleFunction;
import waves.control.proto.Lane;

/**
 * The most that a source will use of its leases once it has sent its last byte, whatever it is
 * granted. The rest can go to the next move while those bytes and their confirmation travel.
 */
record Remainder(List<Lane> lanes) {
  /** Enough to ask for an answer, and to send a lost frame again. */
  private static final double KEPT_SHARE = 0.125;

  /** {@code unansweredBytes} is by link. */
  static Remainder of(List<Lane> leases, ToDoubleFunction<String> unansweredBytes) {
    return new Remainder(
        leases.stream()
            .map(lane -> kept(lane, unansweredBytes.applyAsDouble(lane.getLink())))
            .toList());
  }

  private static Lane kept(Lane lease, double unansweredBytes) {
    long allowanceBytes = lease.getAllowanceBytes();
    double neededBytes = Math.ceil(unansweredBytes + KEPT_SHARE * allowanceBytes);
    return Lane.newBuilder()
        .setLink(lease.getLink())
        .setBytesPerS(Math.floor(KEPT_SHARE * lease.getBytesPerS()))
        .setAllowanceBytes(Math.min(allowanceBytes, (long) neededBytes))
        .build();
  }

  /** With each allowance raised to what its lane has sent before this limit took effect. */
  Remainder covering(ToDoubleFunction<String> unansweredBytes) {
    return new Remainder(
        lanes.stream()
            .map(lane -> {
              long sentBytes = (long) Math.ceil(unansweredBytes.applyAsDouble(lane.getLink()));
              return lane.toBuilder()
                  .setAllowanceBytes(Math.max(lane.getAllowanceBytes(), sentBytes))
                  .build();
            })
            .toList());
  }

  /** Cuts leases down to this, and leaves out those of other lanes. */
  List<Lane> limit(List<Lane> leases) {
    return leases.stream()
        .flatMap(lease ->
            lanes.stream()
                .filter(most -> most.getLink().equals(lease.getLink()))
                .map(most -> lower(lease, most)))
        .toList();
  }

  private static Lane lower(Lane lease, Lane most) {
    return lease.toBuilder()
        .clearBoostBytesPerS()
        .setBytesPerS(Math.min(lease.getBytesPerS(), most.getBytesPerS()))
        .setAllowanceBytes(Math.min(lease.getAllowanceBytes(), most.getAllowanceBytes()))
        .build();
  }
}
