package waves.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SkewedClockTest {
  private final AtomicLong seconds = new AtomicLong();

  @Test
  void driftsAndJumpsAsItsFileSaysButNeverGoesBack(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("clock");
    SkewedClock clock = new SkewedClock(file, () -> seconds.get() * 1_000_000_000);
    assertThat(at(10, clock)).isEqualTo(10);

    Files.writeString(file, "rate=0.5");
    assertThat(at(20, clock)).isEqualTo(20);
    assertThat(at(30, clock)).isEqualTo(25);

    Files.writeString(file, "offset_s=100");
    assertThat(at(32, clock)).isEqualTo(126);

    Files.writeString(file, "offset_s=-3600");
    assertThat(at(33, clock)).isEqualTo(127);
    assertThat(clock.epochMs() - System.currentTimeMillis()).isCloseTo(-3_606_000, within(5_000L));

    Files.writeString(file, "rate=NaN");
    assertThat(at(34, clock)).isEqualTo(128);
    assertThat(at(35, clock)).isEqualTo(129);
  }

  private double at(long trueS, SkewedClock clock) {
    seconds.set(trueS);
    return clock.nowS();
  }
}
