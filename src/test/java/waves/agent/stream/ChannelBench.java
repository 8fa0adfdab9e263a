package waves.agent.stream;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import waves.agent.compression.ZstdCodec;
import waves.control.Tuning;
import waves.net.Address;
import waves.net.Credentials;
import waves.net.ProcessClock;
import waves.site.Units;

/**
 * Both ends of a stream in one process, between threads that only write and read the hypervisors'
 * sockets. See {@code bench/channels}.
 */
final class ChannelBench implements OutgoingStream.Listener {
  private static final int PACKET_BYTES = 512 << 10;
  private static final long SAMPLE_NANOS = 1_000_000;

  private final LongAdder arrivedBytes = new LongAdder();
  private final Path folder;

  private ChannelBench(Path folder) {
    this.folder = folder;
  }

  /** Takes a scratch folder, the lease in Gbps, the number of side channels, and the seconds. */
  public static void main(String[] args) throws IOException {
    new ChannelBench(Path.of(args[0]))
        .run(
            Double.parseDouble(args[1]) * Units.GBPS,
            Integer.parseInt(args[2]),
            Integer.parseInt(args[3]));
    System.exit(0);
  }

  @SuppressWarnings("SystemOut")
  private void run(double bytesPerS, int sides, int seconds) throws IOException {
    Credentials credentials = BenchStream.credentials(folder);
    String host = credentials.identity().name();
    var clock = ProcessClock.machine();
    StreamWarmUp.run(credentials, clock::nowS);
    List<SocketChannel> from = new ArrayList<>();
    List<SocketChannel> to = new ArrayList<>();
    for (int channel = 0; channel <= sides; channel++) {
      from.add(hypervisor(channel > 0 || sides == 0));
      to.add(hypervisor(false).setOption(StandardSocketOptions.SO_SNDBUF, 1 << 20));
    }
    var id = new StreamId("vm", 1);
    var server =
        new StreamServer(
            new StreamSettings(credentials, null, 1, clock::nowS), new Address("127.0.0.1", 0));
    server.expect(id, host, to.removeFirst(), List.copyOf(to), ZstdCodec::new, this::failed);
    var stream =
        new OutgoingStream(new StreamSettings(credentials, null, 1, clock::nowS), id, host, this);
    stream.expect(Long.MAX_VALUE / 2);
    stream.lease(
        Map.of(
            new Route("link", new Address("127.0.0.1", server.port()), 0),
            new Lease(bytesPerS, bytesPerS * Tuning.LEAST_MARGIN_S, Double.POSITIVE_INFINITY)));
    stream.start(from.removeFirst(), List.copyOf(from), ZstdCodec::new);

    var process = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    for (int second = 0; second < seconds; second++) {
      double beganS = clock.nowS();
      long cpuNanos = process.getProcessCpuTime();
      int samples = 0;
      int locked = 0;
      for (; clock.nowS() < beganS + 1; samples++) {
        LockSupport.parkNanos(SAMPLE_NANOS);
        locked += stream.lock.isLocked() ? 1 : 0;
      }
      double bytes = (double) arrivedBytes.sumThenReset();
      System.out.printf(
          "%.1f/%.2f/%d ",
          bytes / (clock.nowS() - beganS) / Units.GBPS,
          (double) (process.getProcessCpuTime() - cpuNanos) / 1e9 / (bytes / (1 << 30)),
          100 * locked / samples);
    }
    System.out.println();
  }

  /** Returns the agent's end of a socket, at whose other end a thread writes or reads. */
  private SocketChannel hypervisor(boolean writes) throws IOException {
    Path path = folder.resolve("socket");
    try (var listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      listener.bind(UnixDomainSocketAddress.of(path));
      SocketChannel far = SocketChannel.open(listener.getLocalAddress());
      Thread.ofPlatform().daemon().name("hypervisor").start(() -> serve(far, writes));
      return listener.accept();
    } finally {
      Files.delete(path);
    }
  }

  private void serve(SocketChannel socket, boolean writes) {
    ByteBuffer packet = ByteBuffer.allocateDirect(PACKET_BYTES);
    try {
      while (true) {
        if (writes) {
          socket.write(packet.clear());
        } else {
          arrivedBytes.add(socket.read(packet.clear()));
        }
      }
    } catch (IOException e) {
      failed(e);
    }
  }

  @Override
  public void ended() {}

  @Override
  public void confirmed() {}

  @Override
  public void failed(IOException cause) {
    throw new IllegalStateException(cause);
  }
}
