package waves.agent.libvirt;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.PreCopyProgress;
import waves.agent.hypervisor.References;
import waves.agent.hypervisor.SideChannels;
import waves.agent.qemu.OutgoingMigration;
import waves.agent.reference.QemuPages;
import waves.site.Json;

/**
 * The source's side of one migration, and the stream that it gives: QEMU's own in {@link
 * StreamRecord}s, and then the guest's definition.
 */
abstract sealed class Departure implements ReadableByteChannel, SideChannels.Sending
    permits LiveDeparture, IdleDeparture {
  final long attempt;
  final Domain domain;
  final Libvirt libvirt;
  final Notes notes;
  final Offer offer;
  final String offered;
  final Path latchImage;

  private final StatePlaces places;
  private final AtomicBoolean open = new AtomicBoolean(true);
  private ByteBuffer pending = ByteBuffer.allocate(0);
  private boolean ended;
  private final QemuPages pages = new QemuPages();

  /** How much of the latest record has yet to be read. */
  private int owedBytes;

  private @Nullable Definition handedOver;

  Departure(Libvirt libvirt, Domain domain, long attempt, Attachment attachment)
      throws IOException {
    this.libvirt = libvirt;
    this.domain = domain;
    this.attempt = attempt;
    notes = attachment.notes;
    places = attachment.statePlaces;
    offer = attachment.offers.of(domain.name());
    offered = offer.xml();
    latchImage = attachment.streamSocket();
  }

  abstract OutgoingMigration copy();

  /** Takes in one of QEMU's events. It makes no call. */
  abstract void heard(String event);

  abstract PreCopyProgress progress() throws IOException;

  /** Returns when it gave the command to stop. The guest stands still well before the answer. */
  abstract Instant stopAndFinish() throws IOException;

  /** Whether libvirt's job has the guest stopped, and would resume it if the copy broke. */
  abstract boolean hasStopped();

  /** Closes it, and waits until it can do nothing more to the guest. */
  abstract void interrupt() throws IOException;

  /** Follows the first {@link #close}, and does not wait. */
  abstract void end();

  /** What the destination gives to Finish. It is asked for once QEMU's stream has ended. */
  abstract byte[] cookie() throws IOException;

  /** Throws unless the guest is still stopped, with the devices that it was sent with. */
  abstract void requireStoppedAsSent() throws IOException;

  /** The daemon has died, and the next one may resume a guest that its owner has just suspended. */
  void noteSuspension() throws IOException {}

  /** Returns once no handover is under way. */
  final synchronized void awaitHandover() {}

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
    int read = copy().read(owedBytes > 0 ? body.limit(Math.min(owedBytes, body.limit())) : body);
    // What was drained since the close is missing, so nothing more may be passed on.
    requireOpen();
    if (read < 0 && owedBytes > 0) {
      throw new IOException("QEMU's stream ended within a page");
    } else if (read < 0) {
      pending = handOver(cookie());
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
    copy().flash.requireAsSent();
    var definitions = new DefinitionMover(libvirt);
    Definition definition = definitions.read(domain);
    notes.change(domain.name(), attempt, note -> note.owing(definition.autostart()));
    definitions.release(domain, attempt, definition, places);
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
    if (!new DefinitionMover(libvirt)
        .read(domain)
        .equals(new Definition(sent.xml(), Autostart.OFF, sent.checkpoints(), sent.snapshots()))) {
      throw new IOException("the definition of " + domain.name() + " was changed in its pause");
    }
  }

  final String liveDigest() throws IOException {
    return DomainDescription.liveDigest(
        libvirt.xml(domain, Libvirt.XML_SECURE | Libvirt.XML_MIGRATABLE));
  }

  @Override
  public List<ReadableByteChannel> sides() {
    return copy().sides();
  }

  @Override
  public boolean isOpen() {
    return open.get() && copy().isOpen();
  }

  @Override
  public void close() {
    if (open.getAndSet(false)) {
      end();
    }
  }

  private void requireOpen() throws IOException {
    if (!open.get()) {
      throw new ClosedChannelException();
    }
  }
}
