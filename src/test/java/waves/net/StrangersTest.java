package waves.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class StrangersTest {
  private static final InetAddress FLOODER = InetAddress.ofLiteral("192.0.2.1");
  private static final InetAddress OTHER = InetAddress.ofLiteral("192.0.2.2");

  private final Strangers strangers = new Strangers();

  @Test
  void anAddressIsDistrustedFromARunOfFailuresUntilItsNextSuccess() {
    for (int i = 0; i < Strangers.MOST_FAILURES_IN_A_ROW; i++) {
      assertThat(strangers.isDistrusted(FLOODER)).isFalse();
      strangers.failed(FLOODER);
    }
    assertThat(strangers.isDistrusted(FLOODER)).isTrue();
    assertThat(strangers.isDistrusted(OTHER)).isFalse();

    strangers.proved(FLOODER);

    assertThat(strangers.isDistrusted(FLOODER)).isFalse();
  }
}
