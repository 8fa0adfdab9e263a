package waves.agent.stream;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import waves.agent.compression.ZstdCodec;
import waves.net.Address;
import waves.net.Credentials;
import waves.site.Limits;

/**
 * Sends zeros from an agent to itself over loopback, as a fast lane of real bytes. A first move
 * would otherwise link and compile that code under its lease, and leave much of the lease unused.
 */
public final class StreamWarmUp implements OutgoingStream.Listener {
  /** Enough frames for the JVM to compile what runs once for each. */
  private static final int BYTES = 64 << 20;

  private static final Lease LEASE =
      new Lease(Limits.THREAD_BYTES_PER_S, 4e6, Double.POSITIVE_INFINITY);
  private static final int PATIENCE_S = 10;

  private final CompletableFuture<Boolean> over = new CompletableFuture<>();

  private StreamWarmUp() {}

  /** It only saves time later, so on a machine that is too busy it gives up without a word. */
  public static void run(Credentials credentials, DoubleSupplier clock) throws IOException {
    var settings = new StreamSettings(credentials, null, 1, clock);
    String host = credentials.identity().name();
    String loopback = InetAddress.getLoopbackAddress().getHostAddress();
    var id = new StreamId("(rehearsal)", 1);
    var rehearsal = new StreamWarmUp();
    try (var server = new StreamServer(settings, new Address(loopback, 0));
        var stream = new OutgoingStream(settings, id, host, rehearsal)) {
      server.expect(id, host, new Zeros(), ZstdCodec::new, rehearsal::failed).confirm();
      stream.expect(BYTES);
      stream.lease(Map.of(new Route("loopback", new Address(loopback, server.port()), 0), LEASE));
      stream.start(new Zeros(), ZstdCodec::new);
      var _ = rehearsal.over.completeOnTimeout(false, PATIENCE_S, TimeUnit.SECONDS).join();
    }
  }

  @Override
  public void ended() {}

  @Override
  public void confirmed() {
    over.complete(true);
  }

  @Override
  public void failed(IOException cause) {
    over.complete(false);
  }

  /** It leaves the stream's new buffers as they are, and drops what it is given. */
  private static final class Zeros implements ByteChannel {
    private int leftBytes = BYTES;

    @Override
    public int read(ByteBuffer into) {
      if (leftBytes == 0) {
        return -1;
      }
      int length = Math.min(leftBytes, into.remaining());
      into.position(into.position() + length);
      leftBytes -= length;
      return length;
    }

    @Override
    public int write(ByteBuffer from) {
      int length = from.remaining();
      from.position(from.limit());
      return length;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
