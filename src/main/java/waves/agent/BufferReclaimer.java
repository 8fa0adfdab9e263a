package waves.agent;

import waves.agent.compression.Buffers;

/**
 * Gives back the memory of streams that have ended. Their buffers lie outside the heap, so the JVM
 * sees no reason to collect them. A collection stops the agent for some 20 ms, so it waits until no
 * move is under way, or there is much to gain and no guest is stopped.
 */
final class BufferReclaimer {
  private static final double AFTER_S = 2;
  private static final long MUCH_BYTES = 16 << 20;

  /**
   * Streams that last drop buffers too. After so many new ones, those are collected at any price.
   */
  private static final long MOST_NEW_BYTES = 512 << 20;

  private final Buffers buffers;
  private double dueAtS = Double.POSITIVE_INFINITY;
  private long keptBytes;
  private long allocatedBeforeBytes;

  BufferReclaimer(Buffers buffers) {
    this.buffers = buffers;
  }

  /** A stream or a sample has left buffers behind. */
  void littered(double nowS) {
    dueAtS = Math.min(dueAtS, nowS + AFTER_S);
  }

  double dueAtS() {
    return dueAtS;
  }

  /** Called when it is due. */
  void look(boolean idle, boolean switching, double nowS) {
    dueAtS = idle ? Double.POSITIVE_INFINITY : nowS + AFTER_S;
    if (idle) {
      buffers.dropSpares();
      collect();
    } else {
      collectIfMuch(switching);
    }
  }

  void collectIfOverfull() {
    if (newBytes() > MOST_NEW_BYTES) {
      collect();
    }
  }

  private long newBytes() {
    return Buffers.allocatedBytes() - allocatedBeforeBytes;
  }

  /** The young generation's garbage, which grows with the heap, is no reason. */
  void collectIfMuch(boolean switching) {
    if (!switching && usedBytes() + newBytes() > keptBytes + keptBytes / 2 + MUCH_BYTES) {
      collect();
    }
  }

  private void collect() {
    System.gc();
    keptBytes = usedBytes();
    allocatedBeforeBytes = Buffers.allocatedBytes();
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
