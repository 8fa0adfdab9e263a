package waves.agent.disk;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import waves.agent.disk.Nbd.Extent;

/**
 * Keeps this host's copies from filling an RBD pool, which would stall the pool's guests. Ceph's
 * figures are many seconds late, and one small write can take a whole object of a quota. So each
 * object that a copy begins counts in full, until the figures must have caught up with it.
 */
final class PoolRoom {
  /** An OSD reports to the manager every 5 s, and that to the monitors as often. */
  static final Duration FIGURES_LAG = Duration.ofSeconds(15);

  /** What copies may still take, as Ceph said when it was asked at that time of the ticker. */
  record Figures(long usableBytes, long askedAtNs) {}

  private record Charge(long bytes, long atNs) {}

  private final Workers.Call<Figures> figures;
  private final Ticker ticker;

  /** By copy, the objects that it has begun since this agent started. */
  private final Map<String, BitSet> begun = new HashMap<>();

  /** Those that the latest figures may lack, and their sum. */
  private final Deque<Charge> unseen = new ArrayDeque<>();

  private long unseenBytes;

  PoolRoom(Workers.Call<Figures> figures, Ticker ticker) {
    this.figures = figures;
    this.ticker = ticker;
  }

  /**
   * Whether a copy may write this range now. If not, later figures may show that it has room after
   * all. It throws if the present ones show that it has none.
   */
  boolean admits(String copy, long objectBytes, Extent range) throws IOException {
    int first = Math.toIntExact(range.offset() / objectBytes);
    int last = Math.toIntExact((range.end() - 1) / objectBytes);
    for (int object = nextNew(copy, first); object <= last; object = nextNew(copy, object)) {
      Figures now = figures.run();
      if (now.usableBytes < objectBytes) {
        throw new IOException("there is no space left for the copy " + copy);
      } else if (!begin(copy, object, objectBytes, now)) {
        return false;
      }
    }
    return true;
  }

  private synchronized int nextNew(String copy, int from) {
    return objectsOf(copy).nextClearBit(from);
  }

  private synchronized boolean begin(String copy, int object, long objectBytes, Figures now) {
    while (!unseen.isEmpty() && now.askedAtNs - unseen.getFirst().atNs > FIGURES_LAG.toNanos()) {
      unseenBytes -= unseen.removeFirst().bytes;
    }
    if (unseenBytes + objectBytes > now.usableBytes) {
      return false;
    }
    objectsOf(copy).set(object);
    unseen.add(new Charge(objectBytes, ticker.read()));
    unseenBytes += objectBytes;
    return true;
  }

  private BitSet objectsOf(String copy) {
    return begun.computeIfAbsent(copy, _ -> new BitSet());
  }

  /** For a copy that is deleted, or made anew. */
  synchronized void forget(String copy) {
    begun.remove(copy);
  }
}
