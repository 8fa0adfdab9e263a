package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Probe;
import waves.control.proto.Probed;

class ProberTest {
  @ParameterizedTest
  @ValueSource(ints = {40, 1050})
  void timesTheFarEndAndNotAProxysHandshake(int firstMs) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var proxy = new ServerSocket(0, 1, loopback)) {
      Thread.startVirtualThread(() -> {
        for (int tries = 0; !proxy.isClosed(); tries++) {
          try (Socket _ = proxy.accept()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(tries == 0 ? firstMs : 40));
          } catch (IOException closed) {
            return;
          }
        }
      });
      var probe = Probe.newBuilder().addAddresses("127.0.0.1:" + proxy.getLocalPort());
      var answer = new CompletableFuture<Probed>();
      new Prober(loopback).probe(probe.build(), answer::complete);

      assertThat(answer.join().getRoundTripsS(0)).isBetween(0.02, 0.49);
    }
  }

  @Test
  void saysWhichAddressesAreOpenAndSendsThemNothing() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var open = new ServerSocket(0, 1, loopback);
        var deaf = new Socket()) {
      deaf.bind(new InetSocketAddress(loopback, 0));
      var probe =
          Probe.newBuilder()
              .addAddresses("127.0.0.1:" + open.getLocalPort())
              .addAddresses("127.0.0.1:" + deaf.getLocalPort());
      var answer = new CompletableFuture<Probed>();
      new Prober(loopback).probe(probe.build(), answer::complete);

      assertThat(answer.join().getErrorsList()).map(String::isEmpty).containsExactly(true, false);
      try (Socket seen = open.accept()) {
        assertThat(seen.getInputStream().readAllBytes()).isEmpty();
      }
    }
  }
}
