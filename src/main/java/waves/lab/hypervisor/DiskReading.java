package waves.lab.hypervisor;

import java.util.List;

/**
 * How far a transfer has read its disk.
 *
 * @param position the real bytes that it has read in all, those read again included
 * @param remainingBytes modelled, as the rate is
 * @param scale modelled bytes in a real one
 */
record DiskReading(
    long position,
    long remainingBytes,
    boolean seeded,
    double dirtyBytesPerS,
    double packed,
    double scale) {
  static DiskReading of(Reply reply) {
    List<Double> numbers = reply.numbers();
    return new DiskReading(
        reply.whole(0),
        reply.whole(1),
        reply.whole(2) == 1,
        numbers.get(3),
        numbers.get(4),
        numbers.get(5));
  }

  Reply asReply(long id) {
    return Reply.done(
        id,
        (double) position,
        (double) remainingBytes,
        seeded ? 1 : 0,
        dirtyBytesPerS,
        packed,
        scale);
  }
}
