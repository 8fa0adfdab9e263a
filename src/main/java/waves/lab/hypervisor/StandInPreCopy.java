package waves.lab.hypervisor;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.PreCopyProgress;
import waves.site.Power;

/** The pre-copy of one guest: its pages' versions, the dirty bitmap, the rounds and the stream. */
final class StandInPreCopy {
  /** Keeps a held guest with little to resend from spinning through rounds. */
  static final double MIN_ROUND_S = 0.005;

  private static final double LONGEST_IDLE_S = 0.1;

  private final Paging paging;

  /** Whether the guest's owner has paused it. The stream then has the complement of its run. */
  boolean paused;

  private final long run;
  private final long firstChecksum;
  private final int[] versions;
  private final BitSet unsent = new BitSet();
  private final BitSet dirty = new BitSet();
  private final CRC32C crc = new CRC32C();
  private final PageBytes pageBytes = new PageBytes();
  private @Nullable PageCache cache;
  private ByteBuffer record;
  private long records;
  private long checksum;
  private long sentRealBytes;
  private int cursor;
  private int round = 1;
  private double roundBeganS;
  private double dirtyBytesPerS;
  private boolean finishing;
  private boolean endWritten;

  StandInPreCopy(Paging paging, long run, long checksum, double nowS) {
    this.paging = paging;
    this.run = run;
    this.checksum = checksum;
    firstChecksum = checksum;
    versions = new int[paging.pages()];
    unsent.set(0, paging.pages());
    record = ByteBuffer.allocate(paging.realBytes()).limit(0);
    roundBeganS = nowS;
  }

  /** Round one will give these pages. One that is written meanwhile is sent again anyway. */
  void beginWith(PageCache pages) {
    cache = pages;
  }

  /** The stream of a shut-off guest begins with a byte that tells whether it is saved. */
  void beginWith(Power power) {
    record.clear().put((byte) power.ordinal()).flip();
  }

  /** The guest writes to a page. */
  void write(int page) {
    checksum -= Paging.checksum(page, versions[page]);
    checksum += Paging.checksum(page, ++versions[page]);
    dirty.set(page);
  }

  long checksum() {
    return checksum;
  }

  /** Begins the final copy. The guest has stopped. */
  void finish() {
    if (!finishing) {
      finishing = true;
      nextRound();
    }
  }

  boolean complete() {
    return endWritten && !record.hasRemaining();
  }

  /** Gives out as much of the stream as there is, and fits. It compresses to {@code packed}. */
  void fill(ByteBuffer out, double packed, double nowS) {
    while (out.hasRemaining() && (record.hasRemaining() || nextRecord(packed, nowS))) {
      int count = Math.min(out.remaining(), record.remaining());
      out.put(record.array(), record.position(), count);
      record.position(record.position() + count);
      sentRealBytes += count;
    }
  }

  /** How long to wait when there is nothing to give: about until the guest writes another page. */
  double idleS() {
    return round == 1
        ? MIN_ROUND_S
        : Math.clamp(paging.pageBytes() / dirtyBytesPerS, MIN_ROUND_S, LONGEST_IDLE_S);
  }

  PreCopyProgress progress() {
    BitSet left = (BitSet) unsent.clone();
    left.or(dirty);
    long leftRealBytes = (long) left.cardinality() * paging.realBytes() + record.remaining();
    return new PreCopyProgress(
        Math.round(sentRealBytes * paging.scale()),
        Math.round(leftRealBytes * paging.scale()),
        round,
        dirtyBytesPerS);
  }

  private boolean nextRecord(double packed, double nowS) {
    if (unsent.isEmpty() && !finishing && nowS - roundBeganS >= MIN_ROUND_S) {
      // An idle guest has its second round too, which shows that the first is over.
      if (round == 1 || !dirty.isEmpty()) {
        dirtyBytesPerS = dirty.cardinality() * paging.pageBytes() / (nowS - roundBeganS);
        roundBeganS = nowS;
        nextRound();
      }
    }
    if (!unsent.isEmpty()) {
      cursor = unsent.nextSetBit(cursor);
      unsent.clear(cursor);
      if (round == 1 && cache != null) {
        cache.fillRecord(record.clear(), cursor);
        records++;
      } else {
        pageBytes.fill(record.clear(), 0, paging.realBytes(), packed);
        record.putLong(0, head(cursor, versions[cursor]));
      }
      crc.update(record.array());
      return true;
    }
    if (!finishing || endWritten) {
      return false;
    }
    endWritten = true;
    record = ByteBuffer.allocate(Paging.END_BYTES);
    record
        .putLong(head(Paging.END, 0))
        .putLong(paused ? ~run : run)
        .putLong(firstChecksum)
        .putLong(checksum);
    crc.update(record.array(), 0, record.position());
    record.putInt((int) crc.getValue()).flip();
    return true;
  }

  private long head(int page, int version) {
    return Paging.head(page, version, records++);
  }

  private void nextRound() {
    unsent.or(dirty);
    dirty.clear();
    cursor = 0;
    round++;
  }
}
