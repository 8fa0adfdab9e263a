package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

final class GuestClockTest {
  private static final int AGENT_UNRESPONSIVE = 86;

  private static final class LateClock implements GuestClock.Clock {
    int silences = 2;
    Duration behind = Duration.ofMinutes(5);

    @Override
    public Instant read() throws Refused {
      if (silences-- > 0) {
        throw new Refused(AGENT_UNRESPONSIVE, "QEMU guest agent is not connected");
      }
      return Instant.now().minus(behind);
    }

    @Override
    public void set(Instant now) {
      behind = Duration.between(now, Instant.now());
    }
  }

  @Test
  void aGuestWhoseAgentIsSilentAtFirstStillGetsItsTime() throws IOException {
    var clock = new LateClock();
    GuestClock.catchUp("vm", clock, Duration.ofMinutes(10));
    assertThat(clock.behind).isLessThan(Duration.ofMinutes(1));
  }
}
