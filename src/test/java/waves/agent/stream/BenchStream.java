package waves.agent.stream;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import waves.agent.compression.ZstdCodec;
import waves.control.Tuning;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.Credentials;
import waves.net.Identity;

/** Both ends of a stream over loopback, under a lease that never ends. */
final class BenchStream implements OutgoingStream.Listener, AutoCloseable {
  private static final Identity HOST = Identity.agent("bench");
  private static final String LOOPBACK = "127.0.0.1";
  private static final int MTU = 9000;

  final OutgoingStream outgoing;
  final BenchMemory destination = new BenchMemory();
  private final StreamServer server;

  BenchStream(StreamSettings from, StreamSettings to, double bytesPerS) throws IOException {
    var id = new StreamId("vm", 1);
    server = new StreamServer(to, new Address(LOOPBACK, 0));
    server.expect(id, HOST.name(), destination, ZstdCodec::new, this::failed);
    outgoing = new OutgoingStream(from, id, HOST.name(), this);
    double allowance =
        Math.max(
            Tuning.forScale(from.scale()).leastAllowanceBytes(), bytesPerS * Tuning.LEAST_MARGIN_S);
    outgoing.lease(
        Map.of(
            new Route("link", new Address(LOOPBACK, server.port()), MTU),
            new Lease(bytesPerS, allowance, Double.POSITIVE_INFINITY)));
    outgoing.expect(Long.MAX_VALUE / 2);
  }

  static Credentials credentials(Path folder) throws IOException {
    CertificateAuthority.open(folder).issue(List.of(HOST));
    return Credentials.load(folder, HOST);
  }

  static String summary(List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    return "%.1f (%.1f to %.1f)"
        .formatted(sorted.get(sorted.size() / 2), sorted.getFirst(), sorted.getLast());
  }

  @Override
  public void ended() {}

  @Override
  public void confirmed() {}

  @Override
  public void failed(IOException cause) {
    throw new IllegalStateException(cause);
  }

  @Override
  public void close() {
    outgoing.close();
    server.close();
  }
}
