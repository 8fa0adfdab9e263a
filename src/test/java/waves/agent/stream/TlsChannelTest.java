package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.net.Revocations;

class TlsChannelTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void bothEndsOfALaneMarkTheirPacketsAsLowerEffort(boolean dials) throws Exception {
    try (SocketChannel tcp = SocketChannel.open()) {
      var _ = new TlsChannel(tcp, SSLContext.getDefault(), () -> Revocations.NONE, dials);
      assertThat(tcp.getOption(StandardSocketOptions.IP_TOS) >> 2).as("the DSCP").isEqualTo(1);
    }
  }
}
