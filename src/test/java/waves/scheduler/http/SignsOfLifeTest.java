package waves.scheduler.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.control.Veto;
import waves.net.Address;

class SignsOfLifeTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private static Map<String, String> at(int port) {
    return Map.of("*", new Address(LOOPBACK.getHostAddress(), port).toString());
  }

  @Test
  void aKernelThatListensForAFrozenAgentHasPower() throws IOException {
    try (var frozen = new ServerSocket(0, 1, LOOPBACK)) {
      assertThat(new SignsOfLife().againstOff("a-1", at(frozen.getLocalPort())).reason())
          .contains("a-1 seems to have power", "anyway");
    }
  }

  @Test
  void manyHostsAreDialledAtOnce() throws IOException {
    try (var frozen = new ServerSocket(0, 1, LOOPBACK);
        var reserved = new Socket()) {
      reserved.bind(new InetSocketAddress(LOOPBACK, 0));
      var hosts = Map.of("a-1", at(frozen.getLocalPort()), "a-2", at(reserved.getLocalPort()));
      assertThat(new SignsOfLife().answering(hosts, 30)).containsExactly("a-1");
    }
  }

  @Test
  void soHasOneThatRefusesForADeadAgentUnlessItIsTheSchedulersOwn() throws IOException {
    try (var reserved = new Socket()) {
      reserved.bind(new InetSocketAddress(LOOPBACK, 0));
      Map<String, String> dead = at(reserved.getLocalPort());
      assertThat(new SignsOfLife(_ -> false).againstOff("a-1", dead)).isNotEqualTo(Veto.NONE);
      assertThat(new SignsOfLife().againstOff("a-1", dead)).isEqualTo(Veto.NONE);
    }
  }
}
