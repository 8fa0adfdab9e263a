package waves.agent.reference;

import static waves.agent.hypervisor.References.PAGE_BYTES;
import static waves.agent.reference.BlockAddress.SECTOR_BYTES;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import waves.agent.hypervisor.References.Blocks;

/**
 * Reads a qcow2 image that a QEMU may be writing. Its tables can therefore be stale or torn, which
 * gives wrong data or an error. It opens none of the files that the image names.
 */
final class Qcow2Image implements Blocks {
  private static final int MAGIC = 0x514649fb;
  private static final long OFFSET_MASK = 0x00ff_ffff_ffff_fe00L;
  private static final long COMPRESSED = 1L << 62;
  private static final long READS_AS_ZEROS = 1;
  private static final int SUBCLUSTERS = 32;
  private static final int PIECE_BYTES = 128 << 10;

  private static final long FEATURE_DIRTY = 1;
  private static final long FEATURE_ZSTD = 1 << 3;
  private static final long FEATURE_SUBCLUSTERS = 1 << 4;

  /** What a cluster or a subcluster holds. */
  private enum Content {
    BACKING,
    ZEROS,
    DATA,
    COMPRESSED
  }

  private final Blocks file;
  private final Blocks backing;
  private final int clusterBits;
  private final int clusterBytes;
  private final long sizeBytes;
  private final long topTableEntries;
  private final long topTableAt;
  private final long features;
  private final int entryBytes;

  /** The smallest range that has its own {@link Content}. */
  private final int unitBytes;

  /** The range that one table of the second level describes. */
  private final long tableSpanBytes;

  private final Cache<Long, ByteBuffer> tablePages =
      CacheBuilder.newBuilder().maximumSize(1024).expireAfterWrite(Duration.ofSeconds(10)).build();

  private final AtomicLong unreportedBytes = new AtomicLong();

  /** It owns both, once it is made. */
  Qcow2Image(Blocks file, Blocks backing, String name) throws IOException {
    this.file = file;
    this.backing = backing;
    ByteBuffer header = tablePage(0);
    clusterBits = header.getInt(20);
    sizeBytes = header.getLong(24);
    boolean encrypted = header.getInt(32) != 0;
    topTableEntries = Integer.toUnsignedLong(header.getInt(36));
    topTableAt = header.getLong(40);
    features = header.getInt(4) < 3 ? 0 : header.getLong(72);
    if (header.getInt(0) != MAGIC || clusterBits < 9 || clusterBits > 21 || sizeBytes < 0) {
      throw new IOException(name + " is not a qcow2 image");
    } else if (encrypted
        || (features & ~(FEATURE_DIRTY | FEATURE_ZSTD | FEATURE_SUBCLUSTERS)) != 0) {
      throw new IOException(name + " is encrypted or damaged, or keeps its data in another file");
    }
    clusterBytes = 1 << clusterBits;
    entryBytes = has(FEATURE_SUBCLUSTERS) ? 2 * Long.BYTES : Long.BYTES;
    unitBytes = has(FEATURE_SUBCLUSTERS) ? clusterBytes / SUBCLUSTERS : clusterBytes;
    tableSpanBytes = (long) clusterBytes / entryBytes * clusterBytes;
  }

  private boolean has(long feature) {
    return (features & feature) != 0;
  }

  @Override
  public long sizeBytes() {
    return sizeBytes;
  }

  @Override
  public long read(long offset, ByteBuffer into) throws IOException {
    long tookBytes = 0;
    long end = offset + into.remaining();
    for (long at = offset; at < end; ) {
      Content content = content(at);
      long to = nextUnit(at);
      while (to < end && continues(content, at, to)) {
        to = nextUnit(to);
      }
      ByteBuffer part = ReferenceFormat.next(into, (int) (to - at));
      tookBytes +=
          switch (content) {
            case BACKING -> backing.read(at, part);
            case ZEROS -> ImageChain.EMPTY.read(at, part);
            case DATA -> file.read(placeOf(at), part);
            case COMPRESSED -> decompress(at, part);
          };
      at = to;
    }
    return tookBytes + unreportedBytes.getAndSet(0);
  }

  /** Whether one read can serve both offsets, and all between them. */
  private boolean continues(Content content, long from, long at) throws IOException {
    return content(at) == content
        && switch (content) {
          case BACKING, ZEROS -> true;
          case DATA -> placeOf(at) - placeOf(from) == at - from;
          case COMPRESSED -> at / clusterBytes == from / clusterBytes;
        };
  }

  @Override
  public long nextData(long offset) throws IOException {
    long inBacking = backing.nextData(offset);
    long end = inBacking < backing.sizeBytes() ? Math.min(inBacking, sizeBytes) : sizeBytes;
    for (long at = offset; at < end; ) {
      if (tableOf(at) == 0) {
        at += tableSpanBytes - at % tableSpanBytes;
      } else if (content(at) == Content.BACKING || content(at) == Content.ZEROS) {
        at = nextUnit(at);
      } else {
        return at;
      }
    }
    return end;
  }

  private long nextUnit(long offset) {
    return offset + unitBytes - offset % unitBytes;
  }

  private Content content(long offset) throws IOException {
    long entry = entry(offset, 0);
    if ((entry & COMPRESSED) != 0) {
      return Content.COMPRESSED;
    }
    boolean zeros = (entry & READS_AS_ZEROS) != 0;
    boolean allocated = (entry & OFFSET_MASK) != 0;
    if (has(FEATURE_SUBCLUSTERS)) {
      long bits = entry(offset, Long.BYTES) >>> (offset % clusterBytes / unitBytes);
      zeros = (bits >>> SUBCLUSTERS & 1) != 0;
      allocated = (bits & 1) != 0;
    }
    return zeros ? Content.ZEROS : allocated ? Content.DATA : Content.BACKING;
  }

  private long placeOf(long offset) throws IOException {
    return (entry(offset, 0) & OFFSET_MASK) + offset % clusterBytes;
  }

  private long tableOf(long offset) throws IOException {
    long index = offset / tableSpanBytes;
    return index < topTableEntries ? word(topTableAt + index * Long.BYTES) & OFFSET_MASK : 0;
  }

  private long entry(long offset, int within) throws IOException {
    long table = tableOf(offset);
    return table == 0
        ? 0
        : word(table + offset % tableSpanBytes / clusterBytes * entryBytes + within);
  }

  private long word(long place) throws IOException {
    return tablePage(place & -PAGE_BYTES).getLong((int) place & (PAGE_BYTES - Long.BYTES));
  }

  private ByteBuffer tablePage(long place) throws IOException {
    ByteBuffer page = tablePages.getIfPresent(place);
    if (page == null) {
      page = ByteBuffer.allocate(PAGE_BYTES);
      unreportedBytes.addAndGet(file.read(place, page));
      tablePages.put(place, page);
    }
    return page;
  }

  private long decompress(long offset, ByteBuffer into) throws IOException {
    long entry = entry(offset, 0) & (COMPRESSED - 1);
    int placeBits = 62 - (clusterBits - 8);
    long place = entry & ((1L << placeBits) - 1);
    var packed =
        new Packed(
            place, place + ((entry >>> placeBits) + 1) * SECTOR_BYTES - place % SECTOR_BYTES);
    try (var inflater = new Inflater(true);
        InputStream cluster =
            has(FEATURE_ZSTD)
                ? new ZstdInputStreamNoFinalizer(packed)
                : new InflaterInputStream(packed, inflater, PAGE_BYTES)) {
      cluster.skipNBytes(offset % clusterBytes);
      into.put(Arrays.copyOf(cluster.readNBytes(into.remaining()), into.remaining()));
    }
    return packed.tookBytes;
  }

  /**
   * A compressed cluster's bytes, a piece at a time, since hundreds of threads may each read one of
   * megabytes.
   */
  private final class Packed extends InputStream {
    private final ByteBuffer piece;
    private final long end;
    private long at;
    long tookBytes;

    Packed(long from, long end) {
      this.end = end;
      at = from;
      piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, end - from)).limit(0);
    }

    @Override
    public int read() throws IOException {
      return fill() ? Byte.toUnsignedInt(piece.get()) : -1;
    }

    @Override
    public int read(byte[] into, int offset, int most) throws IOException {
      if (!fill()) {
        return -1;
      }
      int length = Math.min(most, piece.remaining());
      piece.get(into, offset, length);
      return length;
    }

    private boolean fill() throws IOException {
      if (!piece.hasRemaining() && at < end) {
        tookBytes += file.read(at, piece.clear().limit((int) Math.min(piece.capacity(), end - at)));
        at += piece.flip().limit();
      }
      return piece.hasRemaining();
    }
  }

  @Override
  public void close() throws IOException {
    try (backing) {
      file.close();
    }
  }
}
