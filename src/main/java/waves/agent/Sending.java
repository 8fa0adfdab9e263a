package waves.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.BookedMoves;
import waves.agent.hypervisor.ChangeCheck;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.Handshake;
import waves.agent.hypervisor.References;
import waves.agent.hypervisor.ReplaceableCodecs;
import waves.agent.hypervisor.SideChannels;
import waves.agent.hypervisor.StopRefusedException;
import waves.agent.stream.OutgoingStream;
import waves.agent.stream.StreamSettings;
import waves.agent.stream.StreamStatus;
import waves.control.proto.Attempt;
import waves.control.proto.Lane;
import waves.control.proto.LaneReading;
import waves.control.proto.Letter;
import waves.control.proto.Progress;

/** The source's end of an attempt. Its lanes may open before round one begins. */
final class Sending extends AttemptStream implements OutgoingStream.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Sending.class);

  /** A stream closes while its guest is stopped, and its figures can wait. */
  private static final long LOG_AFTER_MS = 300;

  /**
   * A switchover is usually decided this soon after its confirmation, so that barring its source
   * takes nothing from the pause. libvirt needs longer to destroy a guest and boot it again.
   */
  private static final long BAR_AFTER_MS = 100;

  private final OutgoingStream stream;
  private final int scale;
  private final String destination;
  private final long booking;
  private final Optional<BookedMoves> bookings;
  private final int sideChannels;
  private final boolean isShutOff;
  private final @Nullable DiskSending disks;
  private final Optional<Referring> references;
  private final Optional<DiskMoves> storage;
  private final StorageCheck storageCheck;
  private boolean described;
  private boolean started;
  private volatile boolean isStopNear;
  private volatile boolean stopping;
  private volatile boolean idle;

  Sending(Attempt attempt, Machinery host, StreamSettings settings) {
    super(attempt, host, attempt.getDestination());
    destination = attempt.getDestination();
    booking = attempt.getBooking();
    bookings = host.hypervisor().capability(BookedMoves.class);
    sideChannels = attempt.getSideChannels();
    isShutOff = attempt.getShutOff();
    scale = settings.scale();
    stream = new OutgoingStream(settings, id, destination, this);
    // Until the first poll, which a quarter of a small guest could be sent before.
    stream.expect(attempt.getMemoryBytes());
    disks =
        attempt.hasDisks()
            ? new DiskSending(host, attempt.getDisks(), attempt.getId(), () -> {}, this::failed)
            : null;
    Optional<DiskMoves> running =
        host.hypervisor().capability(DiskMoves.class).filter(_ -> !attempt.getShutOff());
    storage = running;
    storageCheck =
        new StorageCheck(
            () -> running.orElseThrow().requireStorageAnswers(attempt.getVm()),
            Thread::startVirtualThread,
            Ticker.systemTicker());
    references =
        hypervisor
            .capability(References.class)
            .map(own -> new Referring(own, hypervisor::guest, attempt, stream, settings));
  }

  void lease(List<Lane> lanes, double untilS) {
    references.ifPresent(each -> each.leased(lanes));
    try {
      stream.lease(Lanes.leases(lanes, untilS, scale, destination));
    } catch (IOException e) {
      failed(e);
      stream.lease(Map.of());
    }
  }

  double carriedBytes() {
    return stream.status().carriedBytes();
  }

  List<LaneReading> readLanes() {
    return stream.readLanes();
  }

  double owedUntilS() {
    return stream.owedUntilS();
  }

  @Override
  void received(Letter letter) {
    if (letter.hasDisks()) {
      if (disks != null) {
        disks.received(letter);
      }
    } else if (exchange.received(letter) && !described) {
      described = true;
      inOrder(() -> {
        Handshake handshake = hypervisor.capability(Handshake.class).orElseThrow(this::otherKind);
        if (booking != 0) {
          bookings.orElseThrow(this::otherKind).take(id.vm(), booking, id.attempt());
        }
        // Disks and references travel in the main channel, among the pages.
        boolean oneChannel =
            sideChannels == 0
                || disks != null
                || references.filter(Referring::hasIndex).isPresent();
        exchange.offer(handshake.describe(id.vm(), oneChannel ? 0 : sideChannels));
      });
    }
  }

  void start() {
    started = true;
    boolean asked = described;
    inOrder(() -> {
      Optional<Handshake> handshake = hypervisor.capability(Handshake.class);
      if (handshake.isPresent() && !asked) {
        throw otherKind();
      } else if (handshake.isPresent()) {
        handshake.get().accept(id.vm(), exchange.await());
      }
      ReadableByteChannel memory = hypervisor.startSending(id.vm(), id.attempt());
      List<ReadableByteChannel> sides = SideChannels.ofSending(memory);
      if (references.isPresent() && sides.isEmpty()) {
        memory = references.get().around(memory);
      }
      if (disks != null) {
        disks.outflow.carry(memory);
      }
      stream.start(
          disks == null ? memory : disks.outflow, sides, ReplaceableCodecs.of(hypervisor, id.vm()));
      LOG.info("sending {} destination={} channels={}", id, destination, 1 + sides.size());
    });
  }

  void compress(boolean on) {
    stream.compress(on);
  }

  void limitReads(double bytesPerS) {
    if (disks != null) {
      disks.outflow.limitReads(bytesPerS);
    }
  }

  void refer(double bytesPerS) {
    references.ifPresent(each -> each.allow(bytesPerS));
  }

  @Override
  public void noted(ByteBuffer note) {
    references.ifPresent(each -> each.noted(note));
  }

  @Override
  public boolean awaitsNote() {
    return references.isPresent() && references.get().awaitsNote();
  }

  void expectThrottle() {
    inOrder(() -> hypervisor.expectThrottle(id.vm()));
  }

  void poll() {
    if (!started) {
      progressed(Progress.newBuilder());
      return;
    }
    inOrder(() -> {
      var copied = hypervisor.progress(id.vm());
      idle = copied.idle();
      if (disks != null && copied.round() > 1) {
        disks.outflow.memoryIsPastFirstPass();
      }
      stream.expect(
          copied.remainingBytes()
              + (disks == null ? 0 : Lanes.expectedBytes(disks.outflow.backlog())));
      progressed(
          Progress.newBuilder()
              .setSentBytes(copied.sentBytes())
              .setRemainingBytes(copied.remainingBytes() + stream.status().bufferedBytes())
              .setEmptyBytes(copied.emptyBytes())
              .setSweepS(copied.sweepS())
              .setIdle(idle)
              .setUnprepared(!idle && !isPreparedForStop())
              .setThrottle(copied.throttlePercent() / 100.0)
              .setRound(copied.round())
              .setDirtyBytesPerS(copied.dirtyBytesPerS()));
    });
  }

  void throttle(double share) {
    inOrder(() -> hypervisor.throttle(id.vm(), 100 * share));
  }

  /** While the stop is near, each call also keeps the check of the guest's storage fresh. */
  private boolean isPreparedForStop() {
    boolean mayStall = storage.isPresent() && storage.get().mayStall(id.vm());
    if (mayStall && isStopNear) {
      storageCheck.renew();
    }
    return (!mayStall || storageCheck.hasJustPassed())
        && (disks == null || disks.outflow.isPreparedForStop());
  }

  void prepareStop(boolean near) {
    isStopNear = near;
    if (disks != null) {
      disks.outflow.expectStop(near);
    }
  }

  void stop() {
    stopping = true;
    stream.hurry();
    references.ifPresent(Referring::hurry);
    if (disks != null) {
      disks.outflow.hurry();
    }
    host.commands().inOrder(id.vm(), this::stopGuest, this::failed);
  }

  private void stopGuest() throws IOException {
    if (!disksRest() || isClosed()) {
      retractPause();
      return;
    }
    if (idle) {
      hypervisor.stopAndFinish(id.vm());
      return;
    }
    // The answer may be lost with the attachment.
    host.pauses().stopped(id.attempt(), Instant.now());
    try {
      host.turn(id.vm(), id.attempt(), () -> hypervisor.stopAndFinish(id.vm()))
          .ifPresent(at -> host.pauses().stopped(id.attempt(), at));
    } catch (StopRefusedException e) {
      retractPause();
      throw e;
    }
  }

  private boolean disksRest() {
    try {
      storageCheck.requireNoStall();
      if (disks != null) {
        disks.outflow.awaitRest();
      }
      return true;
    } catch (IOException e) {
      failed(e);
      return false;
    }
  }

  private void retractPause() {
    host.pauses().forget(id.attempt());
    host.loop().post((core, nowS) -> core.neverStopped(id.attempt(), nowS));
  }

  @Override
  boolean isHurried() {
    return stopping;
  }

  @Override
  public void ended() {
    if (!stopping) {
      failed(new IOException("the hypervisor ended the stream before the guest was stopped"));
    }
  }

  @Override
  public void sentAll() {
    host.loop().post((core, nowS) -> core.sentAll(id.attempt(), stream::unansweredBytes, nowS));
  }

  /** The attempt may become {@code READY} only if nobody has changed the guest in its pause. */
  @Override
  public void confirmed() {
    if (hypervisor.capability(ChangeCheck.class).orElse(null) instanceof ChangeCheck check) {
      inOrder(() -> {
        check.requireUnchanged(id.vm(), id.attempt());
        passOnConfirmation();
        CompletableFuture.delayedExecutor(BAR_AFTER_MS, MILLISECONDS, Thread::startVirtualThread)
            .execute(() -> keepFromBooting(check));
      });
    } else {
      passOnConfirmation();
    }
  }

  /** The source may be {@code READY} by now, so a failure must not end the attempt. */
  private void keepFromBooting(ChangeCheck check) {
    host.commands()
        .inOrder(
            id.vm(),
            () -> check.keepFromBooting(id.vm(), id.attempt()),
            failure -> LOG.warn("its owner could boot it {} cause=\"{}\"", id, failure.toString()));
  }

  private void passOnConfirmation() {
    host.loop().post((core, nowS) -> core.confirmed(id.attempt(), nowS));
  }

  @Override
  void close() {
    super.close();
    stream.close();
    references.ifPresent(Referring::close);
    if (disks != null) {
      disks.close();
    }
    if (started) {
      CompletableFuture.delayedExecutor(LOG_AFTER_MS, MILLISECONDS, Thread::startVirtualThread)
          .execute(this::logUse);
    }
  }

  private IOException otherKind() {
    return new IOException(destination + " has another kind of hypervisor");
  }

  private void logUse() {
    StreamStatus status = stream.status();
    double usedShare = status.carriedBytes() / Math.max(1, status.leasedBytes());
    Progress.Builder figures = Progress.newBuilder();
    references.ifPresent(each -> each.addFigures(figures));
    LOG.info(
        "closed {} lease_used_pct={} compressed_bytes={} left_bytes={} referred_bytes={}"
            + " missed_bytes={}",
        id,
        Math.round(1000 * usedShare) / 10.0,
        Math.round(status.compressed().inBytes()),
        Math.round(status.compressed().outBytes()),
        Math.round(figures.getReferredBytes()),
        Math.round(figures.getMissedBytes()));
  }

  private void progressed(Progress.Builder memory) {
    references.ifPresent(each -> each.addFigures(memory));
    Progress.Builder progress =
        disks == null
            ? memory
            : isShutOff
                ? Lanes.withIdleDisks(memory, disks.outflow.backlog())
                : Lanes.withDisks(memory, disks.outflow.backlog());
    host.loop()
        .post((core, nowS) -> {
          core.progressed(id.attempt(), Lanes.withFigures(progress, stream.status()), nowS);
        });
  }
}
