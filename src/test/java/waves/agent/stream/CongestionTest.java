package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.net.KernelSocket;

class CongestionTest {
  @ParameterizedTest
  @CsvSource({"0.0002, 0, false", "0.0002, 500, false", "0.0002, 5000, true", "0.03, 0, true"})
  void bbrIsKeptForAPathThatIsLongOrLossy(double roundTripS, long retransmittedBytes, boolean bbr)
      throws IOException {
    try (var tcp =
        SocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      var socket = new KernelSocket(tcp.getLocalAddress(), null);
      assumeThat(socket.setCongestionControl("bbr")).as("this kernel allows BBR").isTrue();
      var congestion = new Congestion(socket);
      assertThat(socket.congestionControl()).isIn("cubic", "reno");
      congestion.review(roundTripS, new KernelSocket.Sent(1_000_000, retransmittedBytes, 1448));
      assertThat(socket.congestionControl().equals("bbr")).isEqualTo(bbr);
    }
  }
}
