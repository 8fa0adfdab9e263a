package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.api.Test;
import waves.net.KernelSocket;

class KernelSocketTest {
  private static final InetSocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @Test
  void readsTheCountsOfItsOwnConnection() throws IOException {
    try (var listener = ServerSocketChannel.open().bind(LOOPBACK);
        var idle = SocketChannel.open(listener.getLocalAddress());
        var busy = SocketChannel.open(listener.getLocalAddress())) {
      busy.write(ByteBuffer.allocate(1234));
      KernelSocket.Sent sent = of(busy).sent();
      assertThat(sent.bytes() - sent.retransmittedBytes()).isEqualTo(1234);
      assertThat(of(idle).sent()).extracting("bytes", "retransmittedBytes").containsOnly(0L);
    }
  }

  @Test
  void knowsTheRoundTripThoughNobodyHasAcceptedTheConnection() throws IOException {
    long beganNanos = System.nanoTime();
    try (var listener = ServerSocketChannel.open().bind(LOOPBACK);
        var caller = SocketChannel.open(listener.getLocalAddress())) {
      double tookS = (System.nanoTime() - beganNanos) / 1e9;
      assertThat(of(caller).leastRoundTripS()).isPositive().isLessThanOrEqualTo(tookS);
    }
  }

  @Test
  void aListenersMarkIsOnAConnectionBeforeItIsAccepted() throws IOException {
    try (var listener = ServerSocketChannel.open().bind(LOOPBACK)) {
      new KernelSocket(listener.getLocalAddress(), null).setTrafficClass(TlsChannel.LOWER_EFFORT);
      try (var _ = SocketChannel.open(listener.getLocalAddress());
          var accepted = listener.accept()) {
        assertThat(accepted.getOption(StandardSocketOptions.IP_TOS) >> 2).isEqualTo(1);
      }
    }
  }

  private static KernelSocket of(SocketChannel tcp) throws IOException {
    return new KernelSocket(tcp.getLocalAddress(), tcp.getRemoteAddress());
  }
}
