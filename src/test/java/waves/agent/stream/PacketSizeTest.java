package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.compression.ZstdCodec;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.ProcessClock;
import waves.site.Framing;

/** A lane of real bytes, whose packets are smaller than its site says. */
class PacketSizeTest implements OutgoingStream.Listener {
  private static final StreamId ID = new StreamId("vm", 1);

  /** Linux sends no packet that is larger than its peer's window. */
  private static final int WINDOW_BYTES = 2000;

  @TempDir Path folder;

  @Test
  void itPaysForTheHeadersOfThePacketsThatItsKernelSends() throws IOException {
    CertificateAuthority.open(folder).issue(List.of(Identity.agent("a"), Identity.agent("b")));
    var arrived = new MemoryChannel(new byte[0]);
    try (var server = new StreamServer(settings("b"), new Address("127.0.0.1", 0));
        var _ = server.expect(ID, "a", arrived, ZstdCodec::new, this::failed);
        var tap = new Tap(server.port(), WINDOW_BYTES);
        var outgoing = new OutgoingStream(settings("a"), ID, "b", this)) {
      // By a name, loopback passes for a real path.
      var address = new Address("localhost", tap.route("link", 0).address().port());
      outgoing.lease(
          Map.of(
              new Route("link", address, 60_000),
              new Lease(1e6, 40_000, Double.POSITIVE_INFINITY)));
      outgoing.start(new MemoryChannel(new byte[100_000]), ZstdCodec::new);
      await().atMost(Duration.ofSeconds(60)).until(() -> arrived.keptBytes() == 100_000);

      long sentBytes = tap.sentBytes.get();
      assertThat(outgoing.status().carriedBytes())
          .isGreaterThan(new Framing(2 * WINDOW_BYTES).ofWrite((double) sentBytes));
    }
  }

  private StreamSettings settings(String host) throws IOException {
    return new StreamSettings(
        Credentials.load(folder, Identity.agent(host)), null, 1, ProcessClock.machine()::nowS);
  }

  @Override
  public void ended() {}

  @Override
  public void confirmed() {}

  @Override
  public void failed(IOException cause) {
    throw new AssertionError(cause);
  }
}
