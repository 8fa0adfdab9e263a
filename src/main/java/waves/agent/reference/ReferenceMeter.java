package waves.agent.reference;

import java.util.ArrayDeque;
import waves.control.proto.Progress;

/** Counts what passes through a {@link Referrer}, in real bytes. */
public final class ReferenceMeter {
  /** Pages that were left out of the output before an offset. */
  private record Cut(long outputEnd, int bytes) {}

  /** More chunks than this are never on their way. */
  private static final int MOST_CUTS = 256;

  private final ArrayDeque<Cut> cuts = new ArrayDeque<>();
  private long windowBytes;
  private long outputBytes;
  private long outputEnd;
  private long hashedBytes;
  private long hashNanos;
  private long referredBytes;
  private long missedBytes;

  synchronized void took(int bytes) {
    windowBytes += bytes;
  }

  synchronized void hashed(int bytes, long nanos) {
    hashedBytes += bytes;
    hashNanos += nanos;
  }

  synchronized void released(int chunkBytes, int offeredBytes, int foundBytes) {
    windowBytes -= chunkBytes;
    referredBytes += offeredBytes;
    missedBytes += offeredBytes - foundBytes;
    outputEnd = outputBytes + chunkBytes - foundBytes;
    cuts.add(new Cut(outputEnd, foundBytes));
    if (cuts.size() > MOST_CUTS) {
      cuts.remove();
    }
  }

  synchronized void gave(int bytes) {
    outputBytes += bytes;
  }

  synchronized long windowBytes() {
    return windowBytes;
  }

  /**
   * Adds its figures to a stream's. What remains grows by the window, and by the pages that the
   * destination must still put into the {@code bufferedBytes} that the stream holds.
   *
   * @param scale how many modelled bytes, as in the other arguments, a real one stands for
   */
  public synchronized void addTo(Progress.Builder progress, long bufferedBytes, int scale) {
    long deliveredBytes = outputBytes - bufferedBytes / scale;
    double heldBytes = (double) windowBytes + Math.max(0, outputEnd - outputBytes);
    for (Cut cut : cuts) {
      heldBytes += cut.outputEnd > deliveredBytes ? cut.bytes : 0;
    }
    progress
        .setRemainingBytes(progress.getRemainingBytes() + heldBytes * scale)
        .setHashedBytes((double) hashedBytes * scale)
        .setHashCoreS((double) hashNanos / 1e9)
        .setReferredBytes((double) referredBytes * scale)
        .setMissedBytes((double) missedBytes * scale);
  }
}
