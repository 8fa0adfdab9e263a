package waves.agent.libvirt;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.PreCopyProgress;
import waves.agent.libvirt.Libvirt.State;
import waves.agent.qemu.Capabilities;
import waves.agent.qemu.DiskLatches;
import waves.agent.qemu.FlashWatch;
import waves.agent.qemu.Multifd;
import waves.agent.qemu.OutgoingMigration;
import waves.agent.qemu.Pacing;
import waves.agent.qemu.Polling;
import waves.agent.qemu.RunState;
import waves.agent.qemu.StreamKeeper;
import waves.agent.qemu.Watchdog;
import waves.site.Json;

/** Sends a running guest by libvirt's Perform, under the job that Begin has opened. */
final class LiveDeparture extends Departure {
  private static final Logger LOG = LoggerFactory.getLogger(LiveDeparture.class);
  private static final int SCRATCH_BYTES = 64 << 10;

  /** libvirt begins a crash action that waits for the job well within this of the job's end. */
  private static final Duration CRASH_ACTION_BEGINS = Duration.ofSeconds(3);

  /** The events with which QEMU says why it is about to stop a guest. */
  static final String CAUSES = "GUEST_PANICKED|SHUTDOWN|SUSPEND|BLOCK_IO_ERROR|WATCHDOG";

  private final OutgoingMigration copy;
  private final StalledReboot reboot;
  private final StreamKeeper keeper;

  private final boolean preservesCrash;

  /** Set if others could change the guest between its description and the start of its job. */
  private final @Nullable String unguardedDigest;

  private final CompletableFuture<Packet> performed = new CompletableFuture<>();
  private volatile boolean stopped;
  private volatile Instant suspendedAt = Instant.MIN;
  private volatile boolean panicked;

  /** Somebody else has stopped the guest. */
  private volatile boolean suspended;

  private String lastEvent = "";
  private volatile String digestAtStop = "";

  /**
   * @param xml the live definition that the destination has
   * @param isBegun whether the domain's job is open on this client. See {@link UnbegunMigration}
   */
  LiveDeparture(
      Libvirt libvirt,
      Domain domain,
      long attempt,
      String xml,
      boolean isBegun,
      byte[] cookie,
      Attachment attachment,
      Pacing pacing)
      throws IOException {
    super(libvirt, domain, attempt, attachment);
    unguardedDigest = isBegun ? null : DomainDescription.liveDigest(xml);
    preservesCrash = Xml.text(Xml.parse(xml), "on_crash").equals("preserve");

    reboot = new StalledReboot(libvirt, domain);
    Path socket = attachment.streamSocket();
    Watchdog watchdog = attachment.watchdog(domain.name());
    var launch =
        new OutgoingMigration.Launch() {
          @Override
          public void begin(boolean mayThrottle) throws IOException {
            // A libvirt that does not know the hold leaves it as it is, and any other turns it on.
            Capabilities.add(libvirt.monitor(domain), OutgoingMigration.HOLD);
            Multifd.clearEmptyPages(libvirt.monitor(domain), multifdChannels());
            var _ =
                new Phases(libvirt)
                    .perform(domain, cookie, socket, mayThrottle, isBegun, multifdChannels())
                    .thenApply(performed::complete)
                    .exceptionally(performed::completeExceptionally);
          }

          @Override
          public int multifdChannels() {
            return pacing.multifd.channels();
          }

          @Override
          public void check() throws IOException {
            if (performed.isDone()) {
              var _ = libvirt.await(performed);
            }
          }
        };
    rehearse();
    long memoryBytes = libvirt.usedMemoryBytes(domain);
    copy =
        OutgoingMigration.start(
            libvirt.monitor(domain), socket, launch, pacing, memoryBytes, watchdog);
    keeper = attachment.keep(copy, domain.name());
    copy.whenClosed(() -> keeper.end(mayBeSuspended()));
    // QEMU would go on sending, throttled perhaps, for a daemon that has died.
    var _ = libvirt.connection.ended().thenRun(copy::close);
  }

  /** Reads what its switchover will. The first time, that takes longer than a pause can spare. */
  private void rehearse() throws IOException {
    var definitions = new DefinitionMover(libvirt);
    var _ = notes.read(domain.name());
    var _ = definitions.label(domain);
    var _ = Json.MAPPER.writeValueAsBytes(definitions.read(domain));
  }

  /**
   * Takes in one of QEMU's events. libvirt waits only 30 s for the job before it gives up a crash
   * action, and a large guest's drain takes longer. So a panic breaks the copy, unless the guest is
   * to be preserved as it is.
   */
  @Override
  void heard(String event) {
    if (event.equals(FlashWatch.EVENT)) {
      copy.flash.heard();
      return;
    } else if (event.equals("GUEST_PANICKED") && !preservesCrash && !performed.isDone()) {
      panicked = true;
      keeper.end(false);
      copy.breakOff("the guest panicked during its copy");
    } else if (event.equals("STOP") || event.equals("RESUME")) {
      suspended = event.equals("STOP") && !stopped && !lastEvent.matches(CAUSES);
    }
    lastEvent = event;
  }

  /**
   * If it is the agent that hangs up, libvirt's resume may stand in for one that it has held back.
   * A daemon that dies fails all such calls.
   */
  @Override
  void noteSuspension() throws IOException {
    if (suspended) {
      notes.change(domain.name(), attempt, note -> note.at(DomainNote.Stage.SUSPENDED));
    }
  }

  private boolean mayBeSuspended() {
    try {
      return libvirt.state(domain) == State.MIGRATING && !performed.isDone();
    } catch (IOException unknown) {
      return true;
    }
  }

  @Override
  PreCopyProgress progress() throws IOException {
    if (!stopped) {
      requireRunning();
      offer.requireWanted();
    }
    return copy.progress();
  }

  @Override
  Instant stopAndFinish() throws IOException {
    digestAtStop = liveDigest();
    if (unguardedDigest != null && !unguardedDigest.equals(digestAtStop)) {
      throw new IOException(domain.name() + " was changed as its copy began");
    }
    requireRunning();
    keeper.end(false); // From now on a stop is the agent's, which libvirt may undo.
    // The job keeps others out only until the final copy is over.
    var _ = DiskLatches.close(libvirt.sparingMonitor(domain), latchImage, true);
    copy.stop(this::suspend);
    return suspendedAt;
  }

  /**
   * A copy that fails by itself is left to say why. libvirt kills a guest that has shut down to
   * reboot if the job is kept from it, and meanwhile calls it running.
   */
  private void requireRunning() throws IOException {
    State state = libvirt.state(domain);
    if (state == State.MIGRATING || state == State.PAUSED) {
      close(); // QEMU may be in a final copy, and answers nothing until that is drained.
      throw new IOException(
          state == State.MIGRATING
              ? "the guest was suspended during its copy"
              : "the guest came to a stop during its copy, as on a disk error");
    }
    Optional<String> obstacle = RunState.obstacle(libvirt.monitor(domain));
    if (obstacle.isPresent()) {
      close();
      throw new IOException("the guest came to a stop during its copy: " + obstacle.get());
    }
  }

  private void suspend() throws IOException {
    notes.change(domain.name(), attempt, note -> note.at(DomainNote.Stage.STOPPED));
    stopped = true;
    suspendedAt = Instant.now();
    libvirt.suspend(domain);
    State state = libvirt.state(domain);
    if (state == State.PAUSED && performed.isDone()) { // The job had just failed.
      notes.change(domain.name(), attempt, note -> note.at(DomainNote.Stage.PAUSED));
    }
    if (state != State.MIGRATING) {
      throw new IOException("the guest, or its copy, had already come to a stop");
    }
  }

  @Override
  boolean hasStopped() {
    return stopped;
  }

  /** Waits for libvirt to end the job. */
  @Override
  void interrupt() throws IOException {
    close();
    if (!stopped) {
      // It may wait for its storage, and a call that times out would hang up and so break it.
      Polling.await(Libvirt.PATIENCE, domain.name(), "end its copy", performed::isDone);
    }
    awaitHandover();
    try {
      if (libvirt.connection.isOpen()) {
        var _ = libvirt.await(performed);
      }
    } catch (Refused failed) {
      LOG.debug("the copy of {} has failed", domain.name(), failed);
    }
    reboot.awaitRestart();
    if (panicked && libvirt.connection.isOpen()) {
      var _ =
          Polling.holdsWithin(CRASH_ACTION_BEGINS, () -> libvirt.state(domain) != State.RUNNING);
    }
  }

  @Override
  OutgoingMigration copy() {
    return copy;
  }

  @Override
  byte[] cookie() throws IOException {
    return libvirt.await(performed).opaque();
  }

  @Override
  void end() {
    Thread.startVirtualThread(() -> {
      drain();
      reboot.watch(performed::isDone);
    });
  }

  @Override
  void requireStoppedAsSent() throws IOException {
    if (!RunState.of(libvirt.monitor(domain)).equals("postmigrate")
        || libvirt.state(domain) != State.MIGRATING
        || !liveDigest().equals(digestAtStop)) {
      throw new IOException(domain.name() + " was changed or resumed in its pause");
    }
  }

  /**
   * libvirt answers a broken copy by resuming the guest, whoever stopped it. So a final copy is
   * drained instead.
   */
  private void drain() {
    try (copy) {
      if (performed.isDone() || panicked) {
        return;
      } else if (!stopped) {
        if (libvirt.state(domain) != State.MIGRATING) {
          return;
        }
        copy.stop(() -> {});
      }
      copy.drainSides();
      var scratch = ByteBuffer.allocate(SCRATCH_BYTES);
      while (copy.read(scratch) >= 0) {
        scratch.clear();
      }
    } catch (IOException e) {
      LOG.debug("the final copy of {} was broken", domain.name(), e);
    }
  }
}
