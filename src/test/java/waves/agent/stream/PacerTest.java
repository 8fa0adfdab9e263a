package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class PacerTest {
  private final Pacer pacer = new Pacer();

  @Test
  void startsEmptyAndGainsNothingBetweenLeases() {
    pacer.renew(new Lease(100, 1000, 51), 50);
    assertThat(pacer.tokens(50)).isZero();
    assertThat(pacer.waitS(50, 50)).isEqualTo(0.5);
    assertThat(pacer.tokens(51)).isZero();
    assertThat(pacer.waitS(0, 51)).isInfinite();

    pacer.renew(new Lease(100, 1000, 61), 60);
    assertThat(pacer.tokens(60)).isEqualTo(100);
  }

  @Test
  void holdsWhatIsUnacknowledgedWhenTheAllowanceIsCut() {
    pacer.renew(new Lease(1000, 1000, 10), 0);
    pacer.spend(pacer.tokens(2));
    pacer.renew(new Lease(1000, 100, 10), 2);
    assertThat(pacer.heldBytes()).isEqualTo(1000);
    assertThat(pacer.tokens(5)).isZero();

    pacer.settle(1000, 5);
    assertThat(pacer.heldBytes()).isEqualTo(100);
    assertThat(pacer.tokens(5)).isZero();
  }

  @Test
  void whatLandsInAnyIntervalIsWithinTheRateAndTheAllowance() {
    double rate = 1000;
    double allowance = 50;
    Random random = new Random(1);
    pacer.renew(new Lease(rate, allowance, Double.POSITIVE_INFINITY), 0);
    double nowS = 0;
    double landed = 0;
    double leastSurplus = 0;
    for (int step = 0; step < 100_000; step++) {
      nowS += random.nextExponential() * (random.nextInt(100) == 0 ? 1 : 0.005);
      leastSurplus = Math.min(leastSurplus, landed - rate * nowS);
      pacer.spend(pacer.tokens(nowS) * random.nextDouble());
      if (random.nextInt(4) == 0) {
        double more = (pacer.spentBytes() - landed) * random.nextDouble();
        landed += more;
        pacer.settle(more, nowS);
      }
      assertThat(landed - rate * nowS - leastSurplus).isLessThan(allowance + 1e-6);
    }
    assertThat(landed).isGreaterThan(0.1 * rate * nowS);
  }
}
