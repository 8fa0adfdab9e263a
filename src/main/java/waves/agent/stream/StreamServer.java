package waves.agent.stream;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ProtocolException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.compression.Codec;
import waves.net.Address;
import waves.net.Identity;
import waves.net.KernelSocket;
import waves.net.Role;
import waves.net.SecureSocket;

/** Accepts lanes, each only for an expected stream and only from that stream's source host. */
public final class StreamServer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(StreamServer.class);

  /** Of connections that have yet to name their stream. Each stream limits its own. */
  private static final int MAX_GREETINGS = 512;

  /** A source may hear of an admission before its destination does. */
  private static final long EARLY_LANE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final StreamSettings settings;

  private final ServerSocketChannel listener = ServerSocketChannel.open();
  private final Set<SocketChannel> open = ConcurrentHashMap.newKeySet();
  private final Set<SocketChannel> greeting = ConcurrentHashMap.newKeySet();
  private final Set<IncomingStream> lingering = ConcurrentHashMap.newKeySet();
  private final Map<StreamId, IncomingStream> expected = new HashMap<>();

  public StreamServer(StreamSettings settings, Address address) throws IOException {
    this.settings = settings;

    try {
      listener.socket().bind(address.resolve(), MAX_GREETINGS);
      if (settings.scale() == 1) {
        new KernelSocket(listener.getLocalAddress(), null).setTrafficClass(TlsChannel.LOWER_EFFORT);
      }
    } catch (IOException e) {
      listener.close();
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    Thread.ofVirtual().name("lane-acceptor").start(this::accept);
  }

  public int port() {
    return listener.socket().getLocalPort();
  }

  /**
   * Admits a stream's lanes until it is closed. It owns the hypervisor's channel.
   *
   * @param onFailure told, on any thread, if the stream cannot be given to the hypervisor
   */
  public IncomingStream expect(
      StreamId id,
      String sourceHost,
      WritableByteChannel hypervisor,
      Supplier<Codec> codecs,
      Consumer<IOException> onFailure) {
    return expect(id, sourceHost, hypervisor, List.of(), codecs, onFailure);
  }

  /** The same for a hypervisor with side channels, which the source must have too. */
  public synchronized IncomingStream expect(
      StreamId id,
      String sourceHost,
      WritableByteChannel main,
      List<WritableByteChannel> sides,
      Supplier<Codec> codecs,
      Consumer<IOException> onFailure) {
    var stream =
        new IncomingStream(
            settings,
            Identity.agent(sourceHost),
            Stream.concat(Stream.of(main), sides.stream()).toList(),
            codecs,
            onFailure,
            ended -> closed(id, ended));
    expected.put(id, stream);
    settings.freezes.watch(true);
    notifyAll();
    return stream;
  }

  /**
   * Resets the connections of these links, and those that have yet to name theirs, so that the
   * kernel drops the replies that it holds.
   */
  public void reset(List<String> links) {
    greeting.forEach(SecureSocket::closeQuietly);
    streams().forEach(stream -> stream.reset(links));
    lingering.forEach(stream -> stream.reset(links));
  }

  @Override
  public void close() {
    SecureSocket.closeQuietly(listener);
    streams().forEach(IncomingStream::close);
    open.forEach(SecureSocket::closeQuietly);
  }

  private synchronized List<IncomingStream> streams() {
    return List.copyOf(expected.values());
  }

  /**
   * A host is asked to reset a link only while a move over it is unsettled there. So a stream's
   * connections linger only while another guest, which came over the same links, waits to resume.
   */
  private void closed(StreamId id, IncomingStream stream) {
    forget(id);
    lingering.add(stream);
    Set<String> awaited = new HashSet<>();
    streams().stream()
        .filter(IncomingStream::confirmed)
        .forEach(other -> awaited.addAll(other.links()));
    for (IncomingStream each : lingering) {
      if (!each.confirmed() || !awaited.containsAll(each.links())) {
        drop(each);
      }
    }
    Linger.DESTINATION.then(() -> drop(stream));
  }

  private void drop(IncomingStream stream) {
    stream.reset(stream.links());
    lingering.remove(stream);
  }

  private synchronized void forget(StreamId id) {
    expected.remove(id);
    settings.freezes.watch(!expected.isEmpty());
  }

  private void accept() {
    while (listener.isOpen()) {
      try {
        SocketChannel tcp = listener.accept();
        if (greeting.size() < MAX_GREETINGS) {
          open.add(tcp);
          greeting.add(tcp);
          double atS = settings.nowS();
          StreamThreads.named("lane-greeter").start(() -> greet(tcp, atS));
        } else {
          LOG.warn("refused a lane: {} are being opened", MAX_GREETINGS);
          tcp.close();
        }
      } catch (IOException e) {
        if (listener.isOpen()) {
          LOG.warn("cannot accept a lane: {}", e.toString());
          LockSupport.parkNanos(RETRY_NANOS);
        }
      }
    }
  }

  /** A handshake takes milliseconds of processor time, which a pump's other lanes cannot spare. */
  private void greet(SocketChannel tcp, double acceptedAtS) {
    var from = tcp.socket().getRemoteSocketAddress();
    Closeable connection = tcp;
    try {
      var channel =
          new TlsChannel(tcp, settings.credentials(), each -> each.role() == Role.AGENT, false);
      connection = channel;
      Identity peer = channel.handshake(_ -> settings.freezes.requireNoneSince(acceptedAtS));
      Frames.Opening opening = Frames.Opening.read(channel.receive());
      IncomingStream stream = await(opening.stream());
      if (!stream.source.equals(peer)) {
        throw new ProtocolException(peer + " is not the source of " + opening.stream());
      }
      stream.adopt(opening, channel, acceptedAtS, () -> open.remove(tcp));
    } catch (IOException e) {
      LOG.info("dropped {}: {}", from, e.toString());
      SecureSocket.closeQuietly(connection);
      open.remove(tcp);
    } finally {
      greeting.remove(tcp);
    }
  }

  private synchronized IncomingStream await(StreamId id) throws IOException {
    long deadline = System.nanoTime() + EARLY_LANE_NANOS;
    try {
      for (long left = EARLY_LANE_NANOS; left > 0; left = deadline - System.nanoTime()) {
        IncomingStream stream = expected.get(id);
        if (stream != null) {
          return stream;
        }
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException("interrupted while waiting for " + id);
    }
    throw new ProtocolException("no such attempt is admitted here");
  }
}
