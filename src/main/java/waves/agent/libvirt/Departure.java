package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.qemu.Outgoing;
import waves.agent.qemu.Pacing;
import waves.agent.qemu.Watchdog;

/** The source's side of one migration, from Perform on, and the stream that it gives. */
final class Departure implements ReadableByteChannel {
  private static final Logger LOG = LoggerFactory.getLogger(Departure.class);
  private static final int SCRATCH_BYTES = 64 << 10;

  final Libvirt libvirt;
  final Domain domain;
  final Outgoing copy;

  private final CompletableFuture<Packet> performed = new CompletableFuture<>();
  private final AtomicBoolean open = new AtomicBoolean(true);
  private ByteBuffer pending;
  private boolean ended;
  private volatile boolean stopped;

  /** The domain's job must be open on this client. */
  Departure(
      Libvirt libvirt,
      Domain domain,
      byte[] cookie,
      String definition,
      Path socket,
      Pacing pacing,
      Watchdog watchdog)
      throws IOException {
    this.libvirt = libvirt;
    this.domain = domain;
    pending = StreamRecord.DEFINITION.of(definition.getBytes(UTF_8));
    var launch =
        new Outgoing.Launch() {
          @Override
          public void begin(boolean mayThrottle) {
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
    long memoryBytes = libvirt.size(domain).memoryBytes();
    copy = Outgoing.start(libvirt.monitor(domain), socket, launch, pacing, memoryBytes, watchdog);
    // QEMU would go on sending, throttled perhaps, for a daemon that has died.
    var _ = libvirt.connection.ended().thenRun(copy::close);
  }

  void stopAndFinish() throws IOException {
    copy.stop(() -> {
      stopped = true;
      libvirt.suspend(domain);
    });
  }

  boolean hasStopped() {
    return stopped;
  }

  /**
   * Breaks QEMU's stream, and waits for libvirt to notice.
   *
   * @return true if the final copy was made all the same. The job is then still open, with the
   *     guest stopped. Otherwise libvirt has ended the job and resumed the guest
   */
  boolean interrupt() throws IOException {
    open.set(false);
    copy.close();
    try {
      var _ = libvirt.await(performed);
      return true;
    } catch (Refused failed) {
      return false;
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

  /** Returns the length of the record, or 0 once QEMU's stream is over and the last one waits. */
  private int readMemory(ByteBuffer into) throws IOException {
    requireOpen();
    int at = into.position();
    int read =
        copy.read(
            into.slice(
                at + StreamRecord.HEADER_BYTES, into.remaining() - StreamRecord.HEADER_BYTES));
    // What was drained since the close is missing, so nothing more may be passed on.
    requireOpen();
    if (read < 0) {
      pending = StreamRecord.PERFORMED.of(libvirt.await(performed).opaque());
      ended = true;
      return 0;
    }
    StreamRecord.MEMORY.putHeader(into, at, read);
    into.position(at + StreamRecord.HEADER_BYTES + read);
    return StreamRecord.HEADER_BYTES + read;
  }

  @Override
  public boolean isOpen() {
    return open.get() && copy.isOpen();
  }

  /** libvirt would answer a broken final copy by resuming the guest, so that one is drained. */
  @Override
  public void close() {
    if (!open.getAndSet(false)) {
      return;
    }
    if (stopped && !performed.isDone()) {
      Thread.startVirtualThread(this::drain);
    } else {
      copy.close();
    }
  }

  private void drain() {
    try (copy) {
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
