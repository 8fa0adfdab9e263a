package waves.agent.libvirt;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.Progress;
import waves.agent.hypervisor.References;
import waves.agent.libvirt.Libvirt.State;
import waves.agent.qemu.Capabilities;
import waves.agent.qemu.DiskLatches;
import waves.agent.qemu.FlashWatch;
import waves.agent.qemu.Outgoing;
import waves.agent.qemu.Pacing;
import waves.agent.qemu.Polling;
import waves.agent.qemu.RunState;
import waves.agent.qemu.StreamKeeper;
import waves.agent.qemu.Watchdog;
import waves.agent.reference.QemuPages;
import waves.site.Json;

/** The source's side of one migration, from Perform on, and the stream that it gives. */
final class Departure implements ReadableByteChannel {
  private static final Logger LOG = LoggerFactory.getLogger(Departure.class);
  private static final int SCRATCH_BYTES = 64 << 10;

  /** libvirt begins a crash action that waits for the job well within this of the job's end. */
  private static final Duration CRASH_ACTION_BEGINS = Duration.ofSeconds(3);

  /** The events with which QEMU says why it is about to stop a guest. */
  static final String CAUSES = "GUEST_PANICKED|SHUTDOWN|SUSPEND|BLOCK_IO_ERROR|WATCHDOG";

  final long attempt;
  final Domain domain;
  final Outgoing copy;

  private final Libvirt libvirt;
  private final Notes notes;
  private final Offer offer;
  private final String offered;
  private final StalledReboot reboot;
  private final StreamKeeper keeper;
  private final Path latchImage;
  private final boolean preservesCrash;
  private final CompletableFuture<Packet> performed = new CompletableFuture<>();
  private final AtomicBoolean open = new AtomicBoolean(true);
  private ByteBuffer pending = ByteBuffer.allocate(0);
  private boolean ended;
  private final QemuPages pages = new QemuPages();

  /** How much of the latest record has yet to be read. */
  private int owedBytes;

  private @Nullable Definition handedOver;
  private volatile boolean stopped;
  private volatile boolean panicked;

  /** Somebody else has stopped the guest. */
  private volatile boolean suspended;

  private String lastEvent = "";
  private volatile String digestAtStop = "";

  /** The domain's job must be open on this client. */
  Departure(
      Libvirt libvirt,
      Domain domain,
      long attempt,
      String xml,
      byte[] cookie,
      Attachment attachment,
      Pacing pacing)
      throws IOException {
    this.libvirt = libvirt;
    this.domain = domain;
    this.attempt = attempt;
    notes = attachment.notes;
    offer = attachment.offers.of(domain.name());
    offered = offer.xml();
    preservesCrash = Xml.text(Xml.parse(xml), "on_crash").equals("preserve");
    latchImage = attachment.streamSocket();
    reboot = new StalledReboot(libvirt, domain);
    Path socket = attachment.streamSocket();
    Watchdog watchdog = attachment.watchdog(domain.name());
    var launch =
        new Outgoing.Launch() {
          @Override
          public void begin(boolean mayThrottle) throws IOException {
            // A libvirt that does not know the hold leaves it as it is, and any other turns it on.
            Capabilities.add(libvirt.monitor(domain), Outgoing.HOLD);
            var _ =
                new Phases(libvirt)
                    .perform(domain, cookie, socket, mayThrottle)
                    .thenApply(performed::complete)
                    .exceptionally(performed::completeExceptionally);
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
    copy = Outgoing.start(libvirt.monitor(domain), socket, launch, pacing, memoryBytes, watchdog);
    keeper = attachment.keep(copy, domain.name());
    copy.whenClosed(() -> keeper.end(mayBeSuspended()));
    // QEMU would go on sending, throttled perhaps, for a daemon that has died.
    var _ = libvirt.connection.ended().thenRun(copy::close);
  }

  /** Reads what its switchover will. The first time, that takes longer than a pause can spare. */
  private void rehearse() throws IOException {
    var definitions = new Definitions(libvirt);
    var _ = notes.read(domain.name());
    var _ = definitions.label(domain);
    var _ = Json.MAPPER.writeValueAsBytes(definitions.read(domain));
  }

  /**
   * Takes in one of QEMU's events. libvirt waits only 30 s for the job before it gives up a crash
   * action, and a large guest's drain takes longer. So a panic breaks the copy, unless the guest is
   * to be preserved as it is.
   */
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
  void noteSuspension() throws IOException {
    if (suspended) {
      notes.change(domain.name(), attempt, note -> note.at(Note.Stage.SUSPENDED));
    }
  }

  private boolean mayBeSuspended() {
    try {
      return libvirt.state(domain) == State.MIGRATING && !performed.isDone();
    } catch (IOException unknown) {
      return true;
    }
  }

  Progress progress() throws IOException {
    if (!stopped) {
      requireRunning();
      if (!offered.isEmpty() && offer.isUnwanted()) {
        throw new IOException("its control plane has withdrawn the move");
      }
    }
    return copy.progress();
  }

  void stopAndFinish() throws IOException {
    digestAtStop = liveDigest();
    requireRunning();
    keeper.end(false); // From now on a stop is the agent's, which libvirt may undo.
    // The job keeps others out only until the final copy is over.
    var _ = DiskLatches.close(libvirt.monitor(domain), latchImage, true);
    copy.stop(this::suspend);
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
    notes.change(domain.name(), attempt, note -> note.at(Note.Stage.STOPPED));
    stopped = true;
    libvirt.suspend(domain);
    State state = libvirt.state(domain);
    if (state == State.PAUSED && performed.isDone()) { // The job had just failed.
      notes.change(domain.name(), attempt, note -> note.at(Note.Stage.PAUSED));
    }
    if (state != State.MIGRATING) {
      throw new IOException("the guest, or its copy, had already come to a stop");
    }
  }

  boolean hasStopped() {
    return stopped;
  }

  /** Closes it, and waits for libvirt to end the job. */
  void interrupt() throws IOException {
    close();
    if (!stopped) {
      // It may wait for its storage, and a call that times out would hang up and so break it.
      Polling.await(Libvirt.PATIENCE, domain.name(), "end its copy", performed::isDone);
    }
    synchronized (this) { // A handover that is under way ends first.
      try {
        if (libvirt.connection.isOpen()) {
          var _ = libvirt.await(performed);
        }
      } catch (Refused failed) {
        LOG.debug("the copy of {} has failed", domain.name(), failed);
      }
    }
    reboot.awaitRestart();
    if (panicked && libvirt.connection.isOpen()) {
      var _ =
          Polling.holdsWithin(CRASH_ACTION_BEGINS, () -> libvirt.state(domain) != State.RUNNING);
    }
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    if (!pending.hasRemaining() && !ended) {
      if (into.remaining() > StreamRecord.HEADER_BYTES) {
        int read = readMemory(into);
        if (read > 0) {
          return read;
        }
      } else {
        var small = ByteBuffer.allocate(2 * StreamRecord.HEADER_BYTES);
        if (readMemory(small) > 0) {
          pending = small.flip();
        }
      }
    }
    requireOpen();
    int length = Math.min(pending.remaining(), into.remaining());
    into.put(pending.slice(pending.position(), length));
    pending.position(pending.position() + length);
    return length == 0 && into.hasRemaining() ? -1 : length;
  }

  /**
   * Returns how much it gave, or 0 once QEMU's stream is over and the last record waits. A record
   * runs on to the end of a page, so that the page can become a reference.
   */
  private int readMemory(ByteBuffer into) throws IOException {
    requireOpen();
    int at = into.position();
    int headerBytes = owedBytes > 0 ? 0 : StreamRecord.HEADER_BYTES;
    ByteBuffer body = into.slice(at + headerBytes, into.remaining() - headerBytes);
    int read = copy.read(owedBytes > 0 ? body.limit(Math.min(owedBytes, body.limit())) : body);
    // What was drained since the close is missing, so nothing more may be passed on.
    requireOpen();
    if (read < 0 && owedBytes > 0) {
      throw new IOException("QEMU's stream ended within a page");
    } else if (read < 0) {
      pending = handOver(libvirt.await(performed).opaque());
      ended = true;
      return 0;
    } else if (owedBytes > 0) {
      owedBytes -= read;
      pages.scan(body.flip(), _ -> {});
    } else {
      pages.scan(body.flip(), page -> owedBytes = Math.max(0, page + References.PAGE_BYTES - read));
      StreamRecord.MEMORY.putHeader(into, at, read + owedBytes);
    }
    into.position(at + headerBytes + read);
    return headerBytes + read;
  }

  /**
   * Returns the last records, once nothing would run the guest here unasked. libvirt lets autostart
   * change only now that the job is over. So it does for other clients, whose calls may have waited
   * for that.
   */
  private synchronized ByteBuffer handOver(byte[] cookie) throws IOException {
    requireOpen();
    requireStoppedAsSent();
    copy.flash.requireAsSent();
    var definitions = new Definitions(libvirt);
    Definition definition = definitions.read(domain);
    notes.change(domain.name(), attempt, note -> note.owing(definition.autostart()));
    definitions.release(domain, attempt, definition);
    handedOver = definition;
    return ByteBuffer.wrap(
        Bytes.concat(
            StreamRecord.DEFINITION
                .of(Json.MAPPER.writeValueAsBytes(definition.as(offered)))
                .array(),
            StreamRecord.PERFORMED.of(cookie).array()));
  }

  synchronized Definition handedOver() {
    return Objects.requireNonNull(handedOver);
  }

  /** Throws if another client has acted on the guest since it was handed over. */
  synchronized void requireUnchanged() throws IOException {
    requireStoppedAsSent();
    Definition sent = handedOver();
    if (!new Definitions(libvirt)
        .read(domain)
        .equals(new Definition(sent.xml(), Autostart.OFF, sent.checkpoints()))) {
      throw new IOException("the definition of " + domain.name() + " was changed in its pause");
    }
  }

  private void requireStoppedAsSent() throws IOException {
    if (!RunState.of(libvirt.monitor(domain)).equals("postmigrate")
        || libvirt.state(domain) != State.MIGRATING
        || !liveDigest().equals(digestAtStop)) {
      throw new IOException(domain.name() + " was changed or resumed in its pause");
    }
  }

  private String liveDigest() throws IOException {
    return Description.liveDigest(libvirt.xml(domain, Libvirt.XML_SECURE | Libvirt.XML_MIGRATABLE));
  }

  @Override
  public boolean isOpen() {
    return open.get() && copy.isOpen();
  }

  @Override
  public void close() {
    if (open.getAndSet(false)) {
      Thread.startVirtualThread(() -> {
        end();
        reboot.watch(performed::isDone);
      });
    }
  }

  /**
   * libvirt answers a broken copy by resuming the guest, whoever stopped it. So a final copy is
   * drained instead.
   */
  private void end() {
    try (copy) {
      if (performed.isDone() || panicked) {
        return;
      } else if (!stopped) {
        if (libvirt.state(domain) != State.MIGRATING) {
          return;
        }
        copy.stop(() -> {});
      }
      var scratch = ByteBuffer.allocate(SCRATCH_BYTES);
      while (copy.read(scratch) >= 0) {
        scratch.clear();
      }
    } catch (IOException e) {
      LOG.debug("the final copy of {} was broken", domain.name(), e);
    }
  }

  private void requireOpen() throws IOException {
    if (!open.get()) {
      throw new ClosedChannelException();
    }
  }
}
