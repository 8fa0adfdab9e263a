package waves.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.ChangeCheck;
import waves.agent.hypervisor.Codecs;
import waves.agent.hypervisor.Handshake;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.StopRefusedException;
import waves.agent.stream.Lease;
import waves.agent.stream.OutgoingStream;
import waves.agent.stream.Route;
import waves.agent.stream.StreamSettings;
import waves.agent.stream.StreamStatus;
import waves.control.proto.Attempt;
import waves.control.proto.Lane;
import waves.control.proto.LaneUse;
import waves.control.proto.Letter;
import waves.control.proto.Progress;
import waves.net.Address;

/** The source's end of an attempt. Its lanes may open before round one begins. */
final class Sending extends Transfer implements OutgoingStream.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Sending.class);

  /** Stands for a destination that was never heard, since the wire's figures are finite. */
  private static final double LONGEST_SILENCE_S = 1e6;

  /** A stream closes while its guest is stopped, and its figures can wait. */
  private static final long LOG_AFTER_MS = 300;

  private final OutgoingStream stream;
  private final int scale;
  private final String destination;
  private boolean described;
  private boolean started;
  private volatile boolean stopping;

  Sending(Attempt attempt, Machinery host, StreamSettings settings) {
    super(attempt, host, attempt.getDestination());
    destination = attempt.getDestination();
    scale = settings.scale();
    stream = new OutgoingStream(settings, id, destination, this);
    // Until the first poll, which a quarter of a small guest could be sent before.
    stream.expect(attempt.getMemoryBytes());
  }

  void lease(List<Lane> lanes, double untilS) {
    Map<Route, Lease> leases = new LinkedHashMap<>();
    try {
      for (Lane lane : lanes) {
        if (lane.getAddress().isEmpty()) {
          throw new IllegalArgumentException(
              "its agent must --advertise an address of its own for link " + lane.getLink());
        }
        leases.put(
            Route.of(lane.getLink(), Address.parse(lane.getAddress()), lane.getMtu(), scale),
            new Lease(lane.getBytesPerS(), lane.getAllowanceBytes(), untilS));
      }
    } catch (IllegalArgumentException e) {
      leases.clear();
      failed(new IOException("cannot dial " + destination + ": " + e.getMessage(), e));
    }
    stream.lease(leases);
  }

  double carriedBytes() {
    return stream.status().carriedBytes();
  }

  double owedUntilS() {
    return stream.owedUntilS();
  }

  @Override
  void received(Letter letter) {
    if (exchange.received(letter) && !described) {
      described = true;
      inOrder(() -> {
        Handshake handshake =
            host.hypervisor().capability(Handshake.class).orElseThrow(this::otherKind);
        exchange.offer(handshake.describe(id.vm()));
      });
    }
  }

  void start() {
    started = true;
    boolean asked = described;
    inOrder(() -> {
      Hypervisor hypervisor = host.hypervisor();
      Optional<Handshake> handshake = hypervisor.capability(Handshake.class);
      if (handshake.isPresent() && !asked) {
        throw otherKind();
      } else if (handshake.isPresent()) {
        handshake.get().accept(id.vm(), exchange.await());
      }
      stream.start(hypervisor.startSending(id.vm(), id.attempt()), Codecs.of(hypervisor, id.vm()));
      LOG.info("sending {} destination={}", id, destination);
    });
  }

  void compress(boolean on) {
    stream.compress(on);
  }

  void expectThrottle() {
    inOrder(() -> host.hypervisor().expectThrottle(id.vm()));
  }

  void poll() {
    if (!started) {
      progressed(Progress.newBuilder());
      return;
    }
    inOrder(() -> {
      var copied = host.hypervisor().progress(id.vm());
      stream.expect(copied.remainingBytes());
      progressed(
          Progress.newBuilder()
              .setSentBytes(copied.sentBytes())
              .setRemainingBytes(copied.remainingBytes() + stream.status().bufferedBytes())
              .setEmptyBytes(copied.emptyBytes())
              .setSweepS(copied.sweepS())
              .setThrottle(copied.throttlePercent() / 100.0)
              .setRound(copied.round())
              .setDirtyBytesPerS(copied.dirtyBytesPerS()));
    });
  }

  void throttle(double share) {
    inOrder(() -> host.hypervisor().throttle(id.vm(), 100 * share));
  }

  void stop() {
    stopping = true;
    stream.hurry();
    host.commands().inOrder(id.vm(), this::stopGuest, this::failed);
  }

  private void stopGuest() throws IOException {
    if (isClosed()) {
      retractPause();
      return;
    }
    // The answer may be lost with the attachment.
    host.pauses().stopped(id.attempt(), Instant.now());
    try {
      host.turn(id.vm(), id.attempt(), () -> host.hypervisor().stopAndFinish(id.vm()))
          .ifPresent(at -> host.pauses().stopped(id.attempt(), at));
    } catch (StopRefusedException e) {
      retractPause();
      throw e;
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
    if (host.hypervisor().capability(ChangeCheck.class).orElse(null) instanceof ChangeCheck check) {
      inOrder(() -> {
        check.requireUnchanged(id.vm(), id.attempt());
        passOnConfirmation();
      });
    } else {
      passOnConfirmation();
    }
  }

  private void passOnConfirmation() {
    host.loop().post((core, nowS) -> core.confirmed(id.attempt(), nowS));
  }

  @Override
  void close() {
    super.close();
    stream.close();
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
    LOG.info(
        "closed {} lease_used_pct={} compressed_bytes={} left_bytes={}",
        id,
        Math.round(1000 * usedShare) / 10.0,
        Math.round(status.compressed().inBytes()),
        Math.round(status.compressed().outBytes()));
  }

  /** The lanes are read on the loop, so that no lease comes between them and the answer. */
  private void progressed(Progress.Builder progress) {
    host.loop()
        .post((core, nowS) -> {
          StreamStatus status = stream.status();
          progress
              .setPeerSilentS(Math.min(status.silentS(), LONGEST_SILENCE_S))
              .setDeliveredBytes(status.deliveredBytes())
              .setLeasedBytes(status.leasedBytes())
              .setCarriedBytes(status.carriedBytes())
              .setStalledBytes(status.stalledBytes())
              .setBackedUp(status.backedUp())
              .setShortOfCores(status.shortOfCores())
              .setCompressorInBytes(status.compressed().inBytes())
              .setCompressorOutBytes(status.compressed().outBytes())
              .setCoreS(status.compressed().coreS());
          for (StreamStatus.LaneStatus lane : status.lanes()) {
            progress.addLanes(
                LaneUse.newBuilder()
                    .setLink(lane.link())
                    .setHeldBytes((long) Math.ceil(lane.heldBytes()))
                    .setCarriedBytes(lane.carriedBytes())
                    .setStalledS(lane.stalledS())
                    .setRoundTripS(lane.roundTripS()));
          }
          core.progressed(id.attempt(), progress.build(), nowS);
        });
  }
}
