package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static waves.agent.disk.DiskRecord.number;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.Nbd.Extent;
import waves.agent.hypervisor.DiskMoves.Backlog;
import waves.agent.hypervisor.DiskMoves.Outflow;
import waves.agent.hypervisor.OwnerActedException;
import waves.agent.qemu.ImageDescriptions;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuCommands;
import waves.agent.reference.SeedIndexer;
import waves.control.proto.CopyState;
import waves.control.proto.GuestDisk;
import waves.control.proto.OfferedDisk;
import waves.control.proto.OfferedFile;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport.Stage;

/**
 * The source's end of a stream of disks. It makes one pass over all data, and then a round for
 * whatever the guest has written meanwhile, again and again. The last round follows the guest's
 * memory, when QEMU has given the disks up and nothing can write them any more.
 *
 * <p>One thread does all of that, at the pace at which the stream is read. It only reads the disks,
 * and the guest never waits for it, so it may be dropped at any moment.
 */
final class DiskSender implements Outflow {
  private static final Duration SEED_ROUND_EVERY = Duration.ofSeconds(1);
  private static final Duration MOVE_ROUND_EVERY = Duration.ofMillis(50);

  private static final Duration MOVE_PACE_EVERY = Duration.ofMillis(5);
  private static final Duration ANSWER_WITHIN = Duration.ofSeconds(30);
  private static final Duration IDLE_EVERY = Duration.ofMillis(200);

  /** The destination is not left to gather more than this unflushed. */
  private static final long MOST_UNFLUSHED_BYTES = 512 << 20;

  /** How much is sent between two chances of a checkpoint, and how much is hashed in one batch. */
  private static final long STEP_BYTES = 2 << 20;

  private static final long BATCH_BYTES = 32 << 20;

  /**
   * A first pass has an image's tables checked this far ahead, which is beyond what one request for
   * status visits.
   */
  private static final long CHECKED_AHEAD_BYTES = 8L << 30;

  /**
   * How long a shut-off guest's switchover goes on comparing a device, and in what steps. Nobody
   * can start the guest meanwhile, so a large device has only its start compared again.
   */
  private static final Duration LAST_COMPARISON = Duration.ofMillis(500);

  private static final long LAST_BATCH_BYTES = 16 << 20;
  private static final long MOST_REPAIRED_BYTES = 2 << 20;

  private static final ByteBuffer ZEROS = ByteBuffer.allocate(Nbd.PIECE_BYTES);

  /**
   * The guest's disks, once no earlier stream uses them.
   *
   * @param afterLastRound runs once QEMU has given the disks up, and all their data has been sent
   */
  record Opened(
      Manifest manifest,
      List<OfferedDisk> offered,
      @Nullable Qemu qemu,
      Folders folders,
      IdleDisks idle,
      SeedIndexer index,
      Pulse pulse,
      Runnable afterLastRound) {}

  /** The QEMU of a guest that writes some of the disks. */
  record Qemu(
      QemuCommands qmp,
      Path socket,
      ImageDescriptions descriptions,
      TrackedImages images,
      Closeable release) {}

  final long transfer;
  private final boolean moves;
  private final Runnable onChainsWanted;
  private final Duration roundEvery;
  private final Multiplexer stream = new Multiplexer();
  private final CompletableFuture<List<OfferedDisk>> offered = new CompletableFuture<>();
  private final CompletableFuture<Boolean> resting = new CompletableFuture<>();
  private final Semaphore news = new Semaphore(0);
  private final RateLimiter reads = RateLimiter.create(Double.POSITIVE_INFINITY);
  private final BacklogMeter meter;
  private final RoundCadence cadence;
  private final Thread thread;
  private volatile @Nullable CopyState state;
  private volatile @Nullable Manifest manifest;
  private volatile boolean hurried;
  private volatile boolean carrying;
  private volatile boolean mayStall;
  private volatile boolean mayMissLaterWrites;

  /** The queues that an attempt looks at. It has none unless the guest has a network disk. */
  private List<Map<String, ?>> queues = List.of();

  private @Nullable UnqueuedDisks unqueued;
  private volatile boolean memoryEnded;

  /** {@code onChainsWanted} runs if the destination asks for another offer. See {@link Chains}. */
  DiskSender(
      Transfer transfer, boolean moves, Workers.Call<Opened> opening, Runnable onChainsWanted) {
    this.onChainsWanted = onChainsWanted;
    this.transfer = transfer.getId();
    this.moves = moves;
    roundEvery = moves ? MOVE_ROUND_EVERY : SEED_ROUND_EVERY;
    meter = new BacklogMeter(transfer);
    cadence = new RoundCadence(moves, Ticker.systemTicker());
    thread =
        Workers.start(
            "disk-sender",
            () -> {
              Opened disks = opening.run();
              try (Pulse _ = disks.pulse) {
                send(disks);
              }
            },
            failure -> {
              offered.completeExceptionally(failure);
              resting.completeExceptionally(failure);
              stream.fail(failure);
            });
  }

  private void send(Opened disks) throws IOException {
    manifest = disks.manifest;
    mayStall = disks.qemu != null && disks.qemu.descriptions.mayStall();
    if (mayStall) {
      cadence.guestMayStall();
    }
    offered.complete(disks.offered);
    if (disks.qemu != null && (mayStall || !moves)) {
      unqueued = UnqueuedDisks.find(disks.qemu.qmp, disks.qemu.descriptions);
    }
    if (moves && disks.qemu != null && mayStall) {
      queues = DiskQueues.find(disks.qemu.qmp);
    }
    await(() -> state != null);
    try (Closeable _ = () -> release(disks);
        var unproved =
            new UnprovedDisks(moves ? disks.manifest.parts() : List.of(), disks.folders)) {
      mayMissLaterWrites = unproved.anyHasTimes();
      disks.manifest.flushStillFiles();
      new Passes(disks, requireNonNull(state), unproved).run();
    } catch (IOException e) {
      // The stream has ended well if only the clearing up has failed, as when QEMU has quit.
      if (!meter.isFinished()) {
        throw e;
      }
    }
  }

  /** No disk is unplugged under a move, whose guest may be in its pause now. */
  private void release(Opened disks) throws IOException {
    if (disks.qemu != null && carrying) {
      awaitGuestsRequests(disks.qemu.qmp);
      Exports.close(disks.qemu.qmp, disks.qemu.socket);
    } else if (disks.qemu != null) {
      awaitGuestsRequests(disks.qemu.qmp);
      disks.qemu.release.close();
    }
  }

  /**
   * It comes before each change of exports in a seed. An attempt ends in a stop, which waits for
   * them all, so there it is worth its time only if the guest has a network disk.
   */
  private void awaitGuestsRequests(QemuCommands qmp) throws IOException {
    if (unqueued != null && !hurried) { // A read may start a program, for which a stop has no time.
      unqueued.awaitReads();
    }
    if (!moves) {
      DiskQueues.awaitFlow(qmp);
    } else if (!memoryEnded) {
      DiskQueues.awaitQueues(qmp, queues);
    }
  }

  private void await(BooleanSupplier condition) throws IOException {
    while (!condition.getAsBoolean()) {
      rest(IDLE_EVERY);
    }
  }

  private void rest(Duration most) throws IOException {
    stream.requireOpen();
    if (!Uninterruptibles.tryAcquireUninterruptibly(news, most) && state != null) {
      stream.put(DiskRecord.IDLE);
    }
  }

  private void pace(int readBytes) throws IOException {
    // The limit ends with the order to stop, which must not have to wait for it.
    Duration patience = moves ? MOVE_PACE_EVERY : IDLE_EVERY;
    while (!hurried && !reads.tryAcquire(readBytes, patience)) {
      rest(patience);
    }
  }

  /** What the thread knows, once it has heard what the destination holds. */
  private final class Passes {
    private final Manifest all;
    private final Folders folders;
    private final IdleDisks idle;
    private final UnprovedDisks unproved;
    private final @Nullable Exports exports;
    private final WriteTracker bitmaps;
    private final TrackedImages images;
    private final ReadOnlySender readOnly;
    private final long fingerprint;
    private final SeedIndexer index;
    private final Pulse pulse;
    private final Runnable afterLastRound;
    private final long filledTo;
    private final List<Integer> clones;
    private final Differences differences = new Differences();
    private final Stopwatch sinceCheckpoint = Stopwatch.createStarted();
    private Checkpoint flushed;
    private Checkpoint announced;
    private long round;
    private long position;
    private long batches;
    private boolean isLastRound;
    private boolean isAtClone;
    private boolean hasExports;

    /** Zeros that have been read, and that the next piece may go on with. */
    private @Nullable Extent zeros;

    Passes(Opened disks, CopyState held, UnprovedDisks unproved) throws IOException {
      this.unproved = unproved;
      all = disks.manifest;
      folders = disks.folders;
      idle = disks.idle;
      fingerprint = all.fingerprint();
      index = disks.index;
      pulse = disks.pulse;
      afterLastRound = disks.afterLastRound;
      filledTo = held.getFilledTo();
      clones = held.getClonesList();
      List<OfferedFile> files =
          disks.offered.stream().flatMap(disk -> disk.getReadOnlyFilesList().stream()).toList();
      readOnly = new ReadOnlySender(files, stream, () -> requireNonNull(state), meter);
      Optional<Checkpoint> from =
          Checkpoint.parse(held.getCheckpoint())
              .filter(point -> point.transfer() == transfer && point.files() == fingerprint);
      if (disks.qemu instanceof Qemu qemu) {
        awaitGuestsRequests(qemu.qmp);
        exports = Exports.open(qemu.qmp, qemu.socket);
        images = qemu.images;
        from =
            from.filter(_ -> images.cover(all.drives()))
                .filter(Bitmaps.checkpoints(qemu.qmp, all.drives(), transfer)::containsKey);
        WriteTracker exact =
            from.isPresent()
                ? images.resume(exports, all.drives(), from.get())
                : images.begin(exports, all.drives());
        bitmaps = mayStall ? new CountedWrites(exact, qemu.qmp, all.drives()) : exact;
      } else {
        exports = null;
        images = new TrackedImages();
        bitmaps = WriteTracker.NONE;
      }
      long ownBytes = all.dataBytes() - files.stream().mapToLong(OfferedFile::getLengthBytes).sum();
      flushed =
          from.orElse(
              new Checkpoint(transfer, 0, Checkpoint.ALL, 0, Math.max(0, ownBytes), fingerprint));
      if (moves && fingerprint != 0 && !flushed.isSeeded()) {
        // The destination's QEMU has read the headers by now, and never reads a key's again.
        throw new IOException("the copies of its files must be checked before it can move");
      } else if (!unproved.isEmpty()) {
        flushed = new Checkpoint(transfer, 0, Checkpoint.ALL, 0, unproved.dataBytes(), fingerprint);
      }
      announced = flushed;
      round = flushed.round();
      position = flushed.position();
      meter.lacks(readOnly.lackingBytes());
      meter.resumed(flushed.leftBytes(), bitmaps.estimateDirtyBytes(), stage());
    }

    void run() throws IOException {
      pass();
      readOnly.sendAll(DiskSender.this::pace, () -> rest(IDLE_EVERY));
      meter.reached(stage());
      Stopwatch sinceRound = Stopwatch.createUnstarted();
      while (!hurried) {
        checkpoint();
        cadence.review(flushed.round() == round && flushed.position() == Checkpoint.DONE);
        Duration wait = roundEvery.minus(sinceRound.elapsed());
        if (sinceRound.isRunning() && wait.isPositive()) {
          rest(Comparators.min(wait, IDLE_EVERY));
        } else {
          sinceRound.reset().start();
          if (cadence.begins(look(false)) && !hurried) {
            nextRound();
            cadence.ended();
          }
        }
      }
      if (exports != null) {
        awaitGuestsRequests(exports.qmp());
      }
      resting.complete(true);
      await(() -> memoryEnded);
      var _ = look(true); // Only now can nobody resize or replace a disk any more.
      isLastRound = true;
      beginRound();
      sendPass();
      pulse.close(); // If the guest lands, any later write is somebody else's.
      stream.put(DiskRecord.END);
      meter.finished();
      afterLastRound.run();
      // Clearing up would keep the monitor from the last checks of the pause.
      while (stream.isOpen()) {
        news.acquireUninterruptibly();
      }
    }

    /** Only the last look must notice every change. */
    private long look(boolean isLast) throws IOException {
      all.requireUnchanged(idle, isLast);
      long dirtyBytes = isLast ? bitmaps.dirtyBytes() : bitmaps.estimateDirtyBytes();
      meter.looked(dirtyBytes);
      return dirtyBytes;
    }

    private void nextRound() throws IOException {
      removeExports();
      beginRound();
      pass();
    }

    private void beginRound() throws IOException {
      round = bitmaps.rotate();
      position = 0;
      meter.beganRound();
      stream.put(DiskRecord.ROUND);
    }

    private void pass() throws IOException {
      if (position != Checkpoint.DONE) {
        sendPass();
        hasExports = true;
        // Just before a stop, the exports stay if they can. To remove them would delay it.
        boolean isStopNear = hurried || cadence.expectsStop();
        if (!(isStopNear
            && round != Checkpoint.ALL
            && exports != null
            && exports.readsInactive())) {
          removeExports();
        }
        if (!hurried) {
          bitmaps.keepOnly(List.of(flushed, announced));
        }
      }
    }

    private void removeExports() throws IOException {
      if (hasExports && exports != null) {
        awaitGuestsRequests(exports.qmp());
        Exports.removeAll(exports.qmp());
      }
      hasExports = false;
    }

    private void sendPass() throws IOException {
      long base = 0;
      for (int i = 0; i < all.parts().size(); i++) {
        Manifest.Part part = all.parts().get(i);
        long end = base + part.spanBytes();
        isAtClone = clones.contains(i);
        int export = isLastRound ? all.parts().size() + i : i;
        if (!unproved.isEmpty()) { // The guest is shut off, and its other disks are seeded.
          compareIfUnproved(part, base, end);
        } else if (position < end
            && hurried
            && !isLastRound
            && round != Checkpoint.ALL
            && part.drive() instanceof Drive drive) {
          // The time to the stop counts against the pause limit, and the last round serves this
          // disk anyway. No checkpoint is made from now on.
          bitmaps.putOff(round, drive);
        } else if (position < end && part.file() instanceof Belonging file) {
          sendFile(export, file, part.drive(), base);
        } else if (position < end && part.drive() instanceof Drive drive) {
          sendFlattened(export, drive, requireNonNull(exports), base);
        } else if (position < end && part.isIdle() && round == Checkpoint.ALL) {
          sendOnce(openIdle(part.disk()), base, end);
        } else if (position < end
            && part.idleFile() instanceof IdleFile idleFile
            && round == Checkpoint.ALL) {
          sendOnce(idleFile.open(), base, end);
        }
        base = end;
        position = Math.max(position, end);
      }
      position = Checkpoint.DONE;
      meter.endedPass();
    }

    private void sendFlattened(int i, Drive drive, Exports server, long base) throws IOException {
      long end = base + drive.sizeBytes();
      awaitGuestsRequests(server.qmp());
      try (Exports.Served disk =
          round == Checkpoint.ALL
                  && !drive.mayCopyOnRead()
                  && storeOf(drive.disk()) instanceof ServedImages
              ? server.serveWhole(i, drive, () -> mapOf(drive.disk()))
              : server.serve(i, drive, round, () -> awaitGuestsRequests(server.qmp()))) {
        if (!carrying) {
          index.begin(drive.disk().getName(), disk.data()::read, end - base);
        }
        for (long checkedTo = round == Checkpoint.ALL ? position : end; position < end; ) {
          if (checkedTo < Math.min(end, position + CHECKED_AHEAD_BYTES)) {
            long from = checkedTo;
            checkedTo = Math.min(end, position + 2 * CHECKED_AHEAD_BYTES);
            awaitGuestsRequests(server.qmp());
            server.requireSoundTables(drive, from - base, checkedTo - base);
          }
          send(disk, base, disk.status(position - base, end - base));
        }
      } finally {
        index.end();
      }
    }

    private ImageStore storeOf(GuestDisk disk) throws IOException {
      return folders.images(disk.getStore(), disk.getPath());
    }

    /** Its storage may take long to answer, and the stream can be closed meanwhile. */
    private @Nullable DataMap mapOf(GuestDisk disk) throws IOException {
      var store = (ServedImages) storeOf(disk);
      var data = Workers.begin(() -> store.dataOf(disk.getPath(), disk.getSizeBytes()));
      var _ = data.whenComplete((_, _) -> news.release());
      await(data::isDone);
      return Workers.await(data).map(DataMap::new).orElse(null);
    }

    private Original openIdle(GuestDisk disk) throws IOException {
      return idle.open(
          disk, () -> requireNonNullElse(mapOf(disk), DataMap.whole(disk.getSizeBytes())));
    }

    /** Sends and closes a disk that no QEMU writes, which is in the first pass alone. */
    private void sendOnce(Original original, long base, long end) throws IOException {
      try (original) {
        sendRest(original, base, end);
      }
    }

    private void sendRest(Original original, long base, long end) throws IOException {
      while (position < end) {
        send(original, base, original.status(position - base, end - base));
      }
    }

    /**
     * An attempt that compares has only a small rate, so it leaves larger differences to the seed.
     * That goes on from a checkpoint which is made here.
     */
    private void requireFewDifferences(List<Extent> next) throws IOException {
      if (!unproved.isEmpty()
          && backlog().sentBytes() + next.stream().mapToLong(Extent::length).sum()
              > MOST_REPAIRED_BYTES) {
        await(this::isAnswered);
        announce(here());
        await(this::isAnswered);
        throw new OwnerActedException(
            "its disk has changed since its seed, which is renewed first");
      }
    }

    private void compareIfUnproved(Manifest.Part part, long base, long end) throws IOException {
      GuestDisk disk = part.disk();
      if (round == Checkpoint.ALL && unproved.has(part)) {
        sendRest(unproved.open(disk, () -> openIdle(disk)), base, end);
      } else if (isLastRound && unproved.inDoubt(disk).orElse(null) instanceof Original original) {
        Stopwatch spent = Stopwatch.createStarted();
        for (long at = 0;
            at < end - base && spent.elapsed().compareTo(LAST_COMPARISON) < 0;
            at += LAST_BATCH_BYTES) {
          var batch = new Extent(at, Math.min(LAST_BATCH_BYTES, end - base - at));
          if (!differing(original, base, List.of(batch)).isEmpty()) {
            throw UnprovedDisks.written(disk);
          }
        }
      }
    }

    /** A file that no QEMU writes is in the first pass alone. */
    private void sendFile(int i, Belonging file, @Nullable Drive drive, long base)
        throws IOException {
      boolean isWhole = round == Checkpoint.ALL;
      if (!isWhole && drive == null) {
        return;
      }
      TrackedImage image = drive != null && drive.isTrackedByItsTables() ? images.of(drive) : null;
      Nbd marks = null;
      if (!isWhole && drive != null) {
        Exports server = requireNonNull(exports);
        if (image != null && !isLastRound) { // By then QEMU has flushed the image, to give it up.
          awaitGuestsRequests(server.qmp());
          server.flush(drive);
        }
        awaitGuestsRequests(server.qmp());
        marks = server.serveMarks(i, drive, round);
        if (image != null) {
          try (Closeable _ = marks::disconnect) {
            image.follow(marks, isLastRound);
          }
          marks = null;
        }
      }
      var bytes = new OriginalFile(file, marks, drive != null && drive.file().bypassesCache());
      try (Original original = image == null ? bytes : image.over(bytes, isWhole)) {
        stream.put(DiskRecord.LENGTH, number(base), number(bytes.lengthBytes));
        while (position < base + bytes.lengthBytes) {
          send(original, base, original.status(position - base, bytes.lengthBytes));
        }
      }
    }

    private void send(Original disk, long base, Nbd.Status stretch) throws IOException {
      boolean checks = round == Checkpoint.ALL && (position < filledTo || isAtClone);
      for (List<Extent> step : steps(stretch.marked(), checks ? BATCH_BYTES : STEP_BYTES)) {
        long at = position;
        for (Extent extent : step) {
          skip(at, base + extent.offset());
          at = base + extent.end();
        }
        List<Extent> lacking =
            checks ? differences.within(step, parts -> differing(disk, base, parts)) : step;
        requireFewDifferences(lacking);
        disk.read(
            lacking,
            (offset, piece) -> {
              index.add(offset, piece);
              put(base + offset, piece);
            });
        putZeros();
        long dataBytes = step.stream().mapToLong(Extent::length).sum();
        meter.passed(dataBytes);
        advance(base, at, dataBytes);
        checkpoint();
      }
      skip(position, base + stretch.end());
      advance(base, base + stretch.end(), 0);
    }

    private void advance(long base, long to, long dataBytes) {
      if (round == Checkpoint.ALL) {
        index.passed(position - base, to - base, dataBytes);
      }
      position = to;
    }

    /** What the first pass skips is a hole, where an earlier stream may have written. */
    private void skip(long from, long to) throws IOException {
      if (round == Checkpoint.ALL && from < to) {
        stream.put(DiskRecord.ZEROS, number(from), number(to - from));
      }
    }

    private void put(long at, ByteBuffer piece) throws IOException {
      int length = piece.remaining();
      pace(length);
      boolean isZero = piece.equals(ZEROS.slice(0, length));
      if (isZero && zeros != null && zeros.end() == at) {
        zeros = new Extent(zeros.offset(), zeros.length() + length);
        return;
      }
      putZeros();
      if (isZero) {
        zeros = new Extent(at, length);
      } else {
        stream.put(DiskRecord.DATA, number(at), piece);
        meter.sent(length);
      }
    }

    /** The destination asks its storage about each such record, so adjacent zeros share one. */
    private void putZeros() throws IOException {
      if (zeros != null) {
        stream.put(DiskRecord.ZEROS, number(zeros.offset()), number(zeros.length()));
        zeros = null;
      }
    }

    private List<Extent> differing(Original disk, long base, List<Extent> step) throws IOException {
      List<Extent> hashed = new ArrayList<>();
      disk.read(
          step,
          (offset, piece) -> {
            pace(piece.remaining());
            index.add(offset, piece);
            hashed.add(new Extent(offset, piece.remaining()));
            stream.put(
                DiskRecord.HASH,
                number(base + offset),
                number(piece.remaining()),
                ByteBuffer.wrap(DiskRecord.hash(piece)));
          });
      stream.put(DiskRecord.BATCH);
      batches++;
      await(() -> requireNonNull(state).getBatches() == batches);
      BitSet differs = BitSet.valueOf(requireNonNull(state).getDiffering().toByteArray());
      return differs.stream().mapToObj(hashed::get).toList();
    }

    /** Takes in the answer to the last checkpoint, and then announces another if one is due. */
    private void checkpoint() throws IOException {
      await(() -> hurried || isAnswered() || meter.unflushedBytes() < MOST_UNFLUSHED_BYTES);
      if (hurried || !isAnswered()) {
        return;
      }
      Checkpoint here = here();
      if (!flushed.equals(announced)) {
        flushed = announced;
        bitmaps.keepOnly(List.of(flushed, here));
        meter.flushed(stage());
      }
      boolean isOver = position == Checkpoint.DONE;
      if ((round != flushed.round() || position != flushed.position())
          && (isOver
              || meter.unflushedBytes() > MOST_UNFLUSHED_BYTES / 4
              || sinceCheckpoint.elapsed().compareTo(SEED_ROUND_EVERY) > 0)) {
        if (!isOver) {
          var _ = look(false);
        }
        announce(here);
      }
    }

    private Checkpoint here() {
      return new Checkpoint(
          transfer, Checkpoint.newId(), round, position, meter.passBytes(), fingerprint);
    }

    private void announce(Checkpoint point) throws IOException {
      bitmaps.add(point);
      announced = point;
      sinceCheckpoint.reset().start();
      meter.announced();
      stream.put(DiskRecord.CHECKPOINT, UTF_8.encode(point.name()));
    }

    private boolean isAnswered() {
      return flushed.equals(announced)
          || requireNonNull(state).getCheckpoint().equals(announced.name());
    }

    private Stage stage() {
      return flushed.isSeeded()
          ? readOnly.areHeld() ? Stage.SEEDED : Stage.SEEDING
          : flushed.position() < filledTo || isAtClone ? Stage.CHECKING : Stage.SEEDING;
    }
  }

  /** Cuts extents into lists of at most so many bytes. */
  private static List<List<Extent>> steps(List<Extent> extents, long stepBytes) {
    List<List<Extent>> steps = new ArrayList<>();
    long roomBytes = 0;
    for (Extent extent : extents) {
      for (long at = extent.offset(); at < extent.end(); ) {
        if (roomBytes == 0) {
          steps.add(new ArrayList<>());
          roomBytes = stepBytes;
        }
        long length = Math.min(roomBytes, extent.end() - at);
        steps.getLast().add(new Extent(at, length));
        at += length;
        roomBytes -= length;
      }
    }
    return steps;
  }

  @Override
  public List<OfferedDisk> offer() throws IOException {
    return Workers.await(offered);
  }

  /** Whether somebody may have written one of its {@link IdleDisks} since it read them. */
  boolean areIdleDisksWritten(IdleDisks idle) {
    try {
      return mayMissLaterWrites
          || (manifest instanceof Manifest all
              && !all.idleStamps().equals(idle.stampsOf(all.idleImages(), true)));
    } catch (IOException unknown) {
      return true;
    }
  }

  /** Whether it copies this image flattened. */
  boolean flattens(String path) {
    return isOpen()
        && manifest instanceof Manifest all
        && all.disks().stream().anyMatch(disk -> !disk.getAsFile() && disk.getPath().equals(path));
  }

  /** The files that it copies byte for byte. Only the destination's answer tells them all. */
  List<Belonging> files() throws IOException {
    var _ = offer();
    Manifest all = requireNonNull(manifest);
    List<Belonging> files = new ArrayList<>(all.ownFiles());
    if (!all.readOnlyFiles().isEmpty()) {
      Polling.await(ANSWER_WITHIN, "its destination", "answer", () -> state != null || !isOpen());
      stream.requireOpen();
      files.addAll(requireNonNull(state).getFilesCount() > 0 ? all.readOnlyFiles() : List.of());
    }
    return files;
  }

  /** Whether this was a seed's stream, and saw the files just as they are now. */
  boolean hasSeeded(Transfer seeded, Manifest now) {
    return !moves
        && transfer == seeded.getId()
        && manifest instanceof Manifest then
        && then.fingerprintOfAll() == now.fingerprintOfAll()
        && backlog().stage() != Stage.UNSTARTED;
  }

  @Override
  public void heard(CopyState latest) {
    if (latest.getWantsChains()) {
      onChainsWanted.run();
      return; // The destination closes the stream.
    }
    state = latest;
    news.release();
  }

  @Override
  public void carry(ReadableByteChannel memory) {
    carrying = true;
    stream.carry(
        memory,
        () -> {
          memoryEnded = true;
          hurry();
        });
  }

  /** A round that is under way could not read its bitmap once QEMU has given the disks up. */
  @Override
  public void awaitRest() throws IOException {
    var _ = Workers.await(resting);
  }

  @Override
  public void limitReads(double bytesPerS) {
    reads.setRate(bytesPerS > 0 ? bytesPerS : Double.POSITIVE_INFINITY);
  }

  @Override
  public void memoryIsPastFirstPass() {
    cadence.memoryIsPastFirstPass();
  }

  @Override
  public void expectStop(boolean near) {
    cadence.expectStop(near);
  }

  @Override
  public boolean isPreparedForStop() {
    return cadence.isPrepared();
  }

  @Override
  public void hurry() {
    hurried = true;
    news.release();
  }

  @Override
  public Backlog backlog() {
    return meter.backlog(stream.waitingBytes());
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    return stream.read(into);
  }

  @Override
  public boolean isOpen() {
    return stream.isOpen();
  }

  @Override
  public void close() {
    stream.close();
    resting.complete(false);
    news.release();
  }

  /** Closes it, and waits until it can do nothing more to QEMU. */
  void end() {
    close();
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
