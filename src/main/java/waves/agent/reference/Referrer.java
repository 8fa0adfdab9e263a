package waves.agent.reference;

import static waves.agent.hypervisor.References.PAGE_BYTES;
import static waves.agent.reference.ReferenceFormat.CHUNK_PREFIX_BYTES;
import static waves.agent.reference.ReferenceFormat.MOST_CHUNK_BYTES;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import waves.agent.compression.Buffers;
import waves.agent.compression.CompressionStage;
import waves.agent.hypervisor.References.PageFinder;
import waves.agent.reference.ReferenceFormat.Answer;
import waves.agent.reference.ReferenceFormat.Kind;
import waves.agent.reference.ReferenceFormat.Offer;
import waves.agent.reference.ReferenceFormat.Opening;
import waves.agent.reference.ReferenceFormat.Reference;

/**
 * The source's end of references: it reads a hypervisor's stream a window ahead, and gives it in
 * the {@link ReferenceFormat}. The host's cores look the pages up. One thread reads it, and its
 * other methods never block. Sizes and rates are in real bytes.
 */
public final class Referrer implements ReadableByteChannel {
  /** The window holds as much memory as the lease carries in this time, within the next limit. */
  private static final double WINDOW_S = 1.5;

  private static final int MOST_WINDOW_BYTES = 32 << 20;
  private static final int LEAST_CHUNK_BYTES = 8 * PAGE_BYTES;
  private static final int LEAST_CHUNKS = 4;
  private static final int CHUNKS_A_WINDOW = 16;
  private static final Duration LOOK_EVERY = Duration.ofMillis(4);

  /** A hypervisor may give up a stream that nobody reads. */
  private static final double LONGEST_WAIT_S = 1;

  /** The stream that carries what this gives. */
  public interface Link {
    double nowS();

    /** The rate of its leases. */
    double bytesPerS();

    /** All that its leases have given and that it has not used. */
    double unusedBytes();
  }

  /** A part of the hypervisor's stream that ends with no page cut in two. */
  private static final class Chunk {
    final int number;
    final ByteBuffer bytes;
    final List<Integer> pages = new ArrayList<>();
    volatile boolean hashing;
    double readBytesPerS;
    volatile List<Reference> references = List.of();
    volatile @Nullable BitSet found;
    boolean offered;

    Chunk(int number, ByteBuffer bytes) {
      this.number = number;
      this.bytes = bytes;
    }

    Offer offer() {
      return new Offer(number, bytes.limit(), references, readBytesPerS);
    }

    boolean isSettled() {
      return !hashing && (references.isEmpty() || found != null);
    }
  }

  private final ReadableByteChannel memory;
  private final PageFinder finder;
  private final BlockTable table;
  private final Link link;
  private final Buffers buffers;
  private final Executor cores;
  private final Opening opening;
  private final ReadBudget budget;
  private final Patience patience = new Patience();
  private final ReferenceMeter meter = new ReferenceMeter();
  private final Queue<Chunk> window = new ConcurrentLinkedQueue<>();
  private final Queue<ByteBuffer> output = new ArrayDeque<>();
  private final Semaphore news = new Semaphore(0);

  /** The buffer of which the output holds views. */
  private @Nullable ByteBuffer leaving;

  private int chunks;
  private double steppedAtS;
  private boolean drained;
  private boolean plain;
  private volatile boolean hurried;
  private volatile boolean closed;

  /**
   * It owns the channel and the table. It offers nothing until it is {@linkplain #allow allowed}.
   */
  public Referrer(
      ReadableByteChannel memory,
      PageFinder finder,
      BlockTable table,
      CompressionStage stage,
      Link link) {
    this.memory = memory;
    this.finder = finder;
    this.table = table;
    this.link = link;
    buffers = stage.buffers();
    cores = stage.cores().queue(() -> false);
    budget = new ReadBudget(link::nowS);
    steppedAtS = link.nowS();
    opening = Opening.fresh(table.disks());
    output.add(ByteBuffer.allocate(Long.BYTES).putLong(0, ReferenceFormat.MAGIC));
    output.add(opening.toRecord());
  }

  /** Says how much the destination may read from its storage from now on. */
  public void allow(double bytesPerS) {
    budget.allow(bytesPerS);
  }

  /** The guest is being stopped, so from now on nothing is offered, and no answer is awaited. */
  public void hurry() {
    hurried = true;
    news.release();
  }

  /** Takes a note from the destination. */
  public void noted(ByteBuffer note) {
    Answer answer = Answer.read(note);
    budget.exceeded(answer.excessBytes());
    for (Chunk chunk : window) {
      if (chunk.number == answer.number()) {
        chunk.found = answer.found().get(0, chunk.references.size());
        news.release();
      }
    }
  }

  /** Whether a read may soon have to wait for an answer. */
  public boolean awaitsNote() {
    return window.peek() instanceof Chunk first && !first.isSettled();
  }

  public ReferenceMeter meter() {
    return meter;
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    while (output.isEmpty()) {
      if (leaving != null) {
        buffers.giveBack(leaving);
        leaving = null;
      }
      if (plain) {
        int length = drained ? -1 : memory.read(into);
        meter.gave(Math.max(0, length));
        return length;
      }
      step();
    }
    int start = into.position();
    while (into.hasRemaining() && output.peek() instanceof ByteBuffer part) {
      into.put(ReferenceFormat.next(part, into.remaining()));
      if (!part.hasRemaining()) {
        output.remove();
      }
    }
    meter.gave(into.position() - start);
    return into.position() - start;
  }

  private void step() throws IOException {
    requireOpen();
    if (window.isEmpty() && isOver()) {
      table.close();
      output.add(Kind.REST.begin(0, 0).flip());
      plain = true;
      return;
    }
    // Two chunks come in for each that leaves, so that the link is busy while the window fills.
    for (int taken = 0; taken < 2 && wantsChunk(); taken++) {
      takeChunk(chunkBytes());
    }
    offerHashed();
    if (window.peek() instanceof Chunk first) {
      if (first.isSettled() || hurried) {
        give(first);
      } else if (output.isEmpty() && !wantsChunk() && !awaitNews()) {
        patience.gaveUp(first.number, chunks);
        give(first);
      }
    }
  }

  private boolean isOver() {
    return hurried || drained || finder.isOver();
  }

  private boolean refers() {
    return budget.isGranted() && table.isLoaded() && !hurried;
  }

  private double windowBytes() {
    return Math.clamp(
        WINDOW_S * link.bytesPerS(), LEAST_CHUNKS * LEAST_CHUNK_BYTES, MOST_WINDOW_BYTES);
  }

  /** These are the sizes that buffers come in. */
  private int chunkBytes() {
    int bytes = MOST_CHUNK_BYTES;
    while (bytes > LEAST_CHUNK_BYTES && bytes > windowBytes() / CHUNKS_A_WINDOW) {
      bytes /= 4;
    }
    return bytes;
  }

  private boolean wantsChunk() {
    return !isOver()
        && (window.isEmpty()
            || (refers()
                && meter.windowBytes() < windowBytes()
                && (Room.isLeft() || window.size() < LEAST_CHUNKS)));
  }

  private void takeChunk(int mostBytes) throws IOException {
    var chunk = new Chunk(chunks++, Room.take(buffers, mostBytes));
    window.add(chunk);
    requireOpen();
    ByteBuffer bytes = chunk.bytes.limit(mostBytes - PAGE_BYTES);
    while (bytes.hasRemaining() && !isOver()) {
      fill(chunk);
    }
    int pages = chunk.pages.size();
    int lastPageEnd = pages == 0 ? 0 : chunk.pages.getLast() + PAGE_BYTES;
    bytes.limit(Math.max(bytes.position(), lastPageEnd));
    while (bytes.hasRemaining() && !drained) {
      fill(chunk);
    }
    bytes.flip();
    int unanswered = (int) window.stream().filter(each -> !each.isSettled()).count();
    if (pages > 0 && !drained && refers() && patience.mayOffer(unanswered)) {
      chunk.hashing = true;
      chunk.readBytesPerS = budget.lastGrantedBytesPerS();
      cores.execute(() -> lookUp(chunk));
    }
  }

  private void fill(Chunk chunk) throws IOException {
    int from = chunk.bytes.position();
    drained = memory.read(chunk.bytes) < 0;
    meter.took(chunk.bytes.position() - from);
    finder.scan(chunk.bytes.duplicate().flip().position(from), chunk.pages::add);
  }

  /** It runs on one of the cores. */
  private void lookUp(Chunk chunk) {
    long beganNanos = System.nanoTime();
    try {
      int[] pages = Ints.toArray(chunk.pages);
      long[] blocks = table.find(chunk.bytes, pages);
      var hasher = new PageHasher(opening.salt());
      List<Reference> references = new ArrayList<>();
      for (int i = 0; i < pages.length && !hurried; i++) {
        if (blocks[i] != BlockTable.NONE && budget.take(PAGE_BYTES)) {
          references.add(new Reference(pages[i], blocks[i], hasher.digest(chunk.bytes, pages[i])));
        }
      }
      chunk.references = references;
      meter.hashed(chunk.bytes.limit(), System.nanoTime() - beganNanos);
    } finally {
      chunk.hashing = false;
      news.release();
    }
  }

  private void offerHashed() {
    news.drainPermits();
    for (Chunk chunk : window) {
      if (!chunk.offered && !hurried && !chunk.references.isEmpty()) {
        chunk.offered = true;
        output.add(chunk.offer().toRecord());
      }
    }
  }

  /** Returns false if it may wait no longer. */
  private boolean awaitNews() {
    if (!patience.mayWait() || link.nowS() - steppedAtS > LONGEST_WAIT_S) {
      return false;
    }
    double unusedBytes = link.unusedBytes();
    var _ = Uninterruptibles.tryAcquireUninterruptibly(news, LOOK_EVERY);
    patience.idled(leaseS(link.unusedBytes() - unusedBytes));
    return true;
  }

  private double leaseS(double bytes) {
    return bytes / Math.max(1, link.bytesPerS());
  }

  /** Moves the window's first chunk to the output. */
  private void give(Chunk chunk) throws IOException {
    if (!window.remove(chunk)) {
      return;
    }
    Room.abandon(chunk.bytes);
    leaving = chunk.hashing ? null : chunk.bytes;
    patience.passed(link.nowS() - steppedAtS);
    steppedAtS = link.nowS();
    if (chunk.offered) {
      giveOffered(chunk);
    } else {
      output.add(Kind.BYTES.begin(chunk.bytes.limit(), 0).flip());
      output.add(chunk.bytes.duplicate());
      meter.released(chunk.bytes.limit(), 0, 0);
    }
    // A window that is too large for a lowered lease drains without starving the hypervisor.
    if (meter.windowBytes() > 2 * windowBytes() && !isOver()) {
      int smallerBytes = chunk.bytes.limit() / 4;
      if (smallerBytes >= LEAST_CHUNK_BYTES) {
        takeChunk(smallerBytes);
      }
    }
  }

  private void giveOffered(Chunk chunk) {
    BitSet answer = chunk.found;
    BitSet found = answer == null ? new BitSet() : answer;
    int foundBytes = found.cardinality() * PAGE_BYTES;
    if (answer != null) {
      patience.found(leaseS(foundBytes));
    }
    int length = CHUNK_PREFIX_BYTES + chunk.bytes.limit() - foundBytes;
    ByteBuffer prefix = Kind.CHUNK.begin(length, CHUNK_PREFIX_BYTES).putInt(chunk.number);
    output.add(ReferenceFormat.putPageSet(prefix, found).flip());
    output.addAll(chunk.offer().without(found, chunk.bytes));
    meter.released(chunk.bytes.limit(), chunk.references.size() * PAGE_BYTES, foundBytes);
  }

  private void requireOpen() throws IOException {
    if (closed) {
      dropWindow();
      throw new IOException("the stream is closed");
    }
  }

  private void dropWindow() {
    while (window.poll() instanceof Chunk chunk) {
      Room.abandon(chunk.bytes);
    }
  }

  @Override
  public boolean isOpen() {
    return memory.isOpen();
  }

  @Override
  public void close() throws IOException {
    closed = true;
    dropWindow();
    table.close();
    memory.close();
  }
}
