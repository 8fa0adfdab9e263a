package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ticker;
import com.google.common.collect.Queues;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.Nbd.Extent;
import waves.agent.hypervisor.DiskMoves.Inflow;
import waves.agent.hypervisor.GuestRefusedException;
import waves.control.proto.CopyState;
import waves.control.proto.Transfer;
import waves.net.SecureSocket;

/**
 * The destination's end of a stream of disks. The stream's thread writes the copies. Another owns
 * their servers, and flushes at each checkpoint, so that a slow disk does not hold up memory.
 */
final class DiskReceiver implements Inflow {
  private static final Duration REST_AFTER = Duration.ofSeconds(2);
  private static final long LOOK_EVERY_BYTES = 4 << 20;

  /**
   * QEMU drops an image's cached pages as it takes the image over. That is in the pause, after the
   * commit, and takes over 100 ms a GiB. So they are dropped beforehand.
   */
  private static final long MOST_CACHED_BYTES = 32 << 20;

  /** One disk's copy, which lies from {@code base} to {@code end} among the positions. */
  private record Copy(CopyWriter server, long base, long end, ImageStore.Room room, String label) {}

  /** What the flushing thread is asked for. With no checkpoint it closes the copies. */
  private record Flush(@Nullable Checkpoint point) {}

  final long transfer;
  final long attempt;
  final OwnWrites own;

  /**
   * When the copies were last written, once nothing of this stream can write them. It is empty if
   * that may have been by somebody else.
   */
  final CompletableFuture<List<FileTime>> closedAt = new CompletableFuture<>();

  private final Folders folders;
  private final ReadOnlyReceiver readOnly;
  private final Consumer<CopyState> onState;
  private final List<Copy> copies = new CopyOnWriteArrayList<>();
  private final Demultiplexer records = new Demultiplexer(this::take);
  private final BlockingQueue<Flush> flushes = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> whole = new CompletableFuture<>();
  private final CopyState.Builder state = CopyState.newBuilder();
  private final HashBatch hashes = new HashBatch();
  private final AtomicLong cachedBytes = new AtomicLong();

  /** Its holder may use the copies' writers. */
  private final Lock writing = new ReentrantLock();

  private long unlookedBytes = LOOK_EVERY_BYTES;
  private volatile @Nullable WritableByteChannel memory;
  private volatile boolean open = true;

  /** {@code moved} has one for each of the seed's images, and then any read-only files. */
  DiskReceiver(
      Transfer transfer,
      long attempt,
      SeedNote seed,
      Path file,
      Folders folders,
      List<MovedDisk> moved,
      ReadOnlyReceiver readOnly,
      Consumer<CopyState> onState)
      throws IOException {
    this.transfer = transfer.getId();
    this.attempt = attempt;
    this.onState = onState;
    this.folders = folders;
    this.readOnly = readOnly;
    own =
        new OwnWrites(
            seed.lentTo() == 0 ? List.of() : seed.copies(folders),
            seed.places(),
            Ticker.systemTicker());
    List<Integer> clones = seed.clones(folders);
    var started = new CompletableFuture<Boolean>();
    Workers.start(
        "disk-flusher",
        () -> {
          try (own;
              readOnly;
              Closeable _ = () -> closeCopies(seed, file)) {
            openCopies(seed, moved);

            started.complete(true);
            flushUntilFailure(seed, file);
          }
          whole.complete(open);
        },
        failure ->
            List.of(started, whole, closedAt).forEach(each -> each.completeExceptionally(failure)));
    var _ = Workers.await(started);
    tell(next ->
        next.setCheckpoint(seed.checkpoint())
            .setFilledTo(seed.filledTo())
            .addAllClones(clones)
            .addAllFiles(readOnly.states()));
  }

  private void openCopies(SeedNote seed, List<MovedDisk> moved) throws IOException {
    long base = 0;
    for (SeedNote.Image image : seed.images()) {
      MovedDisk disk = moved.get(copies.size());
      String label = "the copy " + disk.to();
      ImageStore store = folders.images(image);
      ImageStore.Room room = store.room();
      CopyWriter writer =
          image.format().equals(FileCopy.FORMAT)
              ? new FileCopy(image.path(), label, copy -> disk.fitHeader(copy, moved))
              : store.open(image, label);
      copies.add(new Copy(writer, base, base + image.sizeBytes(), room, label));
      base += image.sizeBytes();
    }
  }

  /** The cause is noted before the copies close, or the stream's thread would report only that. */
  private void flushUntilFailure(SeedNote seed, Path file) throws IOException {
    try {
      flushAll(seed, file);
    } catch (IOException e) {
      whole.completeExceptionally(e);
      throw e;
    }
  }

  private void flushAll(SeedNote first, Path file) throws IOException {
    SeedNote seed = first;
    while (nextFlush().point instanceof Checkpoint point) {
      long flushedBytes = cachedBytes.get();
      claim();
      flushCopies();
      if (flushedBytes > MOST_CACHED_BYTES) {
        dropCaches(seed);
        cachedBytes.addAndGet(-flushedBytes);
      }
      seed = seed.at(point).saved(file);
      tell(next -> next.setCheckpoint(point.name()));
    }
    if (open) {
      claim();
      seed.requireNames(folders);
      List<CompletableFuture<Boolean>> all =
          copies.stream()
              .map(copy ->
                  Workers.begin(() -> {
                    copy.server.finish();
                    return true;
                  }))
              .toList();
      for (CompletableFuture<Boolean> finished : all) {
        var _ = Workers.await(finished);
      }
    }
  }

  private Flush nextFlush() throws IOException {
    List<Flush> next = new ArrayList<>();
    for (long claims = own.claims();
        Queues.drainUninterruptibly(flushes, next, 1, REST_AFTER) == 0;
        claims = own.claims()) {
      if (own.mayRest(claims) && writing.tryLock()) {
        long flushed;
        try {
          awaitWrites();
          claim();
          flushed = own.claims();
        } finally {
          writing.unlock();
        }
        flushCopies();
        own.rest(flushed);
      }
    }
    return next.getFirst();
  }

  private void flushCopies() throws IOException {
    for (Copy copy : copies) {
      copy.server.flush();
    }
  }

  private void claim() throws IOException {
    if (!own.claim()) {
      throw new IOException("another program may have written the copies of its disks");
    }
  }

  private void dropCaches(SeedNote seed) throws IOException {
    for (SeedNote.Image image : seed.images()) {
      folders.images(image).dropCache(image);
    }
  }

  private void closeCopies(SeedNote seed, Path file) throws IOException {
    List<FileTime> restedAt = own.restedAt();
    boolean ours = false;
    try {
      ours = own.claim();
    } finally {
      for (Copy copy : copies) {
        if (!ours) {
          copy.server.kill();
        }
        copy.server.close();
      }
      noteFailure(file);
    }
    List<LentCopy> lent = seed.copies(folders);
    List<FileTime> writtenAt = LentCopy.stamps(lent);
    for (int i = 0; i < restedAt.size(); i++) {
      if (!lent.get(i).store().hasExactTimes()) {
        writtenAt.set(i, restedAt.get(i));
      }
    }
    // A store may have hung in the close for long enough to let somebody else write.
    ours = ours && own.claim();
    if (ours && seed.lentTo() != 0) {
      LentCopy.noteLastOwnWrites(lent, writtenAt);
    }
    closedAt.complete(ours ? writtenAt : List.of());
  }

  /** A write that failed may have damaged more than its own blocks, so no checkpoint holds then. */
  void noteFailure(Path file) throws IOException {
    if (copies.stream().anyMatch(copy -> copy.server.hasFailed())
        && SeedNote.read(file).orElse(null) instanceof SeedNote seed
        && !seed.checkpoint().isEmpty()) {
      seed.unchecked().saved(file);
    }
  }

  /**
   * Throws while a request has waited for longer. A flush may have much to write, and is given ten
   * times as long.
   */
  void requireAnswers(Duration within) throws IOException {
    for (Copy copy : copies) {
      if (copy.server.hasWaited(within.multipliedBy(10), within)) {
        throw unanswered(copy.label);
      }
    }
  }

  static IOException unanswered(String label) {
    return new IOException("the storage of " + label + " does not answer");
  }

  private synchronized void tell(Consumer<CopyState.Builder> change) {
    change.accept(state);
    onState.accept(state.setSeq(state.getSeq() + 1).build());
  }

  @Override
  public int write(ByteBuffer from) throws IOException {
    return records.write(from);
  }

  private void take(DiskRecord kind, ByteBuffer body) throws IOException {
    if (kind == DiskRecord.MEMORY && memory instanceof WritableByteChannel channel) {
      while (body.hasRemaining()) {
        channel.write(body);
      }
      return;
    }
    writing.lock();
    try {
      if (whole.isDone()) {
        awaitWhole();
        throw new ProtocolException("a record came after the end of the disks");
      }
      obey(kind, body);
    } catch (IOException e) {
      throw refusal(whole.isCompletedExceptionally() ? whole.exceptionNow() : e);
    } finally {
      writing.unlock();
    }
  }

  private static IOException refusal(Throwable cause) {
    return new GuestRefusedException("a write at the destination failed: " + Workers.words(cause));
  }

  private void obey(DiskRecord kind, ByteBuffer body) throws IOException {
    switch (kind) {
      case MEMORY -> throw new ProtocolException("memory came in a stream that only seeds");
      case DATA -> write(body.getLong(), body);
      case ZEROS -> zero(body.getLong(), body.getLong());
      case HASH -> compare(body.getLong(), body.getLong(), body);
      case BATCH -> {
        ByteString bits = hashes.end();
        tell(next -> next.setBatches(next.getBatches() + 1).setDiffering(bits));
      }
      case ROUND, IDLE -> awaitWrites();
      case CHECKPOINT -> {
        awaitWrites();
        flushes.add(new Flush(Checkpoint.parse(UTF_8.decode(body).toString()).orElseThrow()));
      }
      case END -> {
        flushes.add(new Flush(null));
        awaitWhole();
      }
      case LENGTH -> setLength(body.getLong(), body.getLong());
      case FILE_ASK -> {
        if (readOnly.ask(body.getLong())) {
          tellOfFiles();
        }
      }
      case FILE_DATA -> readOnly.write(body.getLong(), body);
      case FILE_END -> {
        readOnly.end();
        tellOfFiles();
      }
    }
  }

  private void tellOfFiles() {
    tell(next -> next.clearFiles().addAllFiles(readOnly.states()));
  }

  private void setLength(long position, long length) throws IOException {
    Copy copy = copyAt(position, Math.max(1, length));
    claim();
    copy.server.setLength(length);
  }

  private void write(long position, ByteBuffer piece) throws IOException {
    Copy copy = copyAt(position, piece.remaining());
    unlookedBytes += piece.remaining();
    cachedBytes.addAndGet(piece.remaining());
    if (unlookedBytes > LOOK_EVERY_BYTES) {
      unlookedBytes = 0;
      requireSpace(copy.room, copy.label);
    }
    claim();
    copy.server.write(position - copy.base, piece);
  }

  static void requireSpace(ImageStore.Room room, String label) throws IOException {
    if (!room.isLeft()) {
      throw new IOException("there is no space left for " + label);
    }
  }

  private void zero(long position, long length) throws IOException {
    Copy copy = copyAt(position, length);
    copy.server.zero(new Extent(position - copy.base, length), this::claim);
  }

  private void compare(long position, long length, ByteBuffer hash) throws IOException {
    Copy copy = copyAt(position, length);
    hashes.add(copy.server, new Extent(position - copy.base, length), hash);
  }

  private void awaitWrites() throws IOException {
    for (Copy copy : copies) {
      copy.server.awaitWrites();
    }
  }

  private Copy copyAt(long position, long length) throws ProtocolException {
    for (Copy copy : copies) {
      if (position >= copy.base && length > 0 && length <= copy.end - position) {
        return copy;
      }
    }
    throw new ProtocolException("the source named a range that is on no disk");
  }

  @Override
  public void carry(WritableByteChannel channel) {
    memory = channel;
    if (!open) {
      SecureSocket.closeQuietly(channel);
    }
  }

  @Override
  public void awaitWhole() throws IOException {
    if (!whole.exceptionally(_ -> false).join()) {
      throw whole.isCompletedExceptionally()
          ? refusal(whole.exceptionNow())
          : new IOException("its stream was closed before its disks were complete");
    }
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    open = false;
    copies.forEach(copy -> copy.server.expectClose());
    flushes.add(new Flush(null));
    if (memory instanceof WritableByteChannel channel) {
      SecureSocket.closeQuietly(channel);
    }
  }
}
