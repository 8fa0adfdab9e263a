package waves.lab.hypervisor;

import java.util.List;
import waves.control.proto.TransferReport.Stage;

/**
 * How far a transfer has read its disk.
 *
 * @param position the real bytes that it has read in all, those read again included
 * @param remainingBytes modelled, as the rate is
 * @param seededAt the position at which its first pass ended, or -1 until then
 * @param scale modelled bytes in a real one
 */
record DiskReading(
    long position,
    long remainingBytes,
    long seededAt,
    double dirtyBytesPerS,
    double packed,
    double scale) {
  static DiskReading of(Reply reply) {
    List<Double> numbers = reply.numbers();
    return new DiskReading(
        reply.whole(0),
        reply.whole(1),
        reply.whole(2),
        numbers.get(3),
        numbers.get(4),
        numbers.get(5));
  }

  boolean seeded() {
    return seededAt >= 0;
  }

  /** The copy is seeded only once its destination has flushed the whole first pass. */
  Stage stage(long flushedTo) {
    return seeded() && flushedTo >= seededAt ? Stage.SEEDED : Stage.SEEDING;
  }

  Reply asReply(long id) {
    return Reply.done(
        id,
        (double) position,
        (double) remainingBytes,
        (double) seededAt,
        dirtyBytesPerS,
        packed,
        scale);
  }
}
