package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.net.CertificateAuthority;
import waves.net.Credentials;
import waves.net.Identity;

class TlsChannelTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void bothEndsOfALaneMarkTheirPacketsAsLowerEffort(boolean dials, @TempDir Path folder)
      throws Exception {
    CertificateAuthority.open(folder).issue(List.of(Identity.agent("a")));
    try (SocketChannel tcp = SocketChannel.open()) {
      var _ = new TlsChannel(tcp, Credentials.load(folder, Identity.agent("a")), _ -> true, dials);
      assertThat(tcp.getOption(StandardSocketOptions.IP_TOS) >> 2).as("the DSCP").isEqualTo(1);
    }
  }
}
