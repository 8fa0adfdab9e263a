package waves.lab.qemu;

import static java.net.StandardSocketOptions.SO_SNDBUF;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.net.SecureSocket;

/**
 * Stands in one migration's socket, between a QEMU and its agent, and notes what passes. The sender
 * is the one that connects. Later connections are multifd channels.
 */
final class StreamTap {
  private static final Logger LOG = LoggerFactory.getLogger(StreamTap.class);

  /** What waits in a tap lengthens the pause, so it holds little. */
  private static final int BUFFER_BYTES = 32 << 10;

  private static final long CALLER_LIMIT_S = 120;

  /** Identifies all the bytes that have passed. */
  record Digest(long bytes, long checksum) {}

  /** One for each channel. */
  private final List<CRC32C> checksums = new ArrayList<>();

  private long passedBytes;
  private final SentMemory memory = new SentMemory();
  private volatile boolean wholeRead;

  /** Passes the connections at one path on to the other. */
  StreamTap(Path from, Path to) throws IOException {
    Files.deleteIfExists(from);
    var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    server.bind(UnixDomainSocketAddress.of(from));
    CompletableFuture.delayedExecutor(CALLER_LIMIT_S, TimeUnit.SECONDS)
        .execute(() -> SecureSocket.closeQuietly(server));
    Thread.ofPlatform().daemon().name("stream-tap").start(() -> serve(server, to));
  }

  synchronized Digest digest() {
    return new Digest(passedBytes, checksums.stream().mapToLong(CRC32C::getValue).sum());
  }

  /** Empty until the final copy has passed, and for a stream that could not be read. */
  Optional<SentMemory> memory() {
    return wholeRead ? Optional.of(memory) : Optional.empty();
  }

  private void serve(ServerSocketChannel server, Path to) {
    try (server;
        SocketChannel sender = server.accept();
        var receiver = SocketChannel.open(UnixDomainSocketAddress.of(to))) {
      receiver.setOption(SO_SNDBUF, BUFFER_BYTES);
      Thread.startVirtualThread(() -> passBack(receiver, sender));
      Thread.startVirtualThread(() -> acceptSides(server, to));
      read(
          new BufferedInputStream(
              Channels.newInputStream(passing(sender, receiver)), BUFFER_BYTES));
    } catch (IOException ended) {
      LOG.debug("the stream to {} has ended", to, ended);
    }
  }

  private void acceptSides(ServerSocketChannel server, Path to) {
    try {
      while (true) {
        SocketChannel sender = server.accept();
        Thread.ofPlatform().daemon().name("stream-tap").start(() -> serveSide(sender, to));
      }
    } catch (IOException ended) {
      LOG.debug("the stream to {} takes no more channels", to, ended);
    }
  }

  private void serveSide(SocketChannel sender, Path to) {
    try (sender;
        var receiver = SocketChannel.open(UnixDomainSocketAddress.of(to))) {
      receiver.setOption(SO_SNDBUF, BUFFER_BYTES);
      memory.readMultifd(
          new DataInputStream(
              new BufferedInputStream(
                  Channels.newInputStream(passing(sender, receiver)), BUFFER_BYTES)));
    } catch (IOException ended) {
      LOG.debug("a multifd channel to {} has ended", to, ended);
    }
  }

  private void read(InputStream stream) throws IOException {
    try {
      memory.read(new DataInputStream(stream));
      wholeRead = true;
    } catch (ProtocolException | RuntimeException e) {
      LOG.warn("cannot read a migration stream: {}", e.toString());
    }
    stream.transferTo(OutputStream.nullOutputStream());
  }

  /** Whatever is read from the result has been noted and passed on. */
  private synchronized ReadableByteChannel passing(SocketChannel sender, SocketChannel receiver) {
    var checksum = new CRC32C();
    checksums.add(checksum);
    return new ReadableByteChannel() {
      @Override
      public int read(ByteBuffer into) throws IOException {
        int from = into.position();
        int bytes = sender.read(into);
        if (bytes > 0) {
          note(checksum, into.slice(from, bytes));
          write(receiver, into.slice(from, bytes));
        }
        return bytes;
      }

      @Override
      public boolean isOpen() {
        return sender.isOpen();
      }

      @Override
      public void close() throws IOException {
        sender.close();
      }
    };
  }

  private static void write(SocketChannel to, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      to.write(bytes);
    }
  }

  private synchronized void note(CRC32C checksum, ByteBuffer bytes) {
    passedBytes += bytes.remaining();
    checksum.update(bytes);
  }

  /**
   * Carries the return path. A sender that has hung up may have left bytes to pass on, so only the
   * receiver's hanging up ends the stream.
   */
  private static void passBack(SocketChannel receiver, SocketChannel sender) {
    var bytes = ByteBuffer.allocate(256);
    try (sender) {
      while (receiver.read(bytes.clear()) >= 0) {
        try {
          write(sender, bytes.flip());
        } catch (IOException hungUp) {
          LOG.debug("a sender did not wait for its return path", hungUp);
        }
      }
    } catch (IOException ended) {
      LOG.debug("a return path has ended", ended);
    }
  }
}
