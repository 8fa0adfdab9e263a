package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.control.proto.Progress;

class DeliveryWatchTest {
  private static final double TRICKLE = 81_920;

  /** A copy delivers so many bytes at once, every so often. */
  @ParameterizedTest
  @CsvSource({
    "1e7, 0, 1, true",
    "1e7, 3000, 2, true",
    "1e7, 1e7, 1, false",
    "1e7, 1e6, 12, false",
    "2000, 2000, 1, false",
    "20000, 500000, 25, false"
  })
  void aCopyIsGivenUpOnlyIfItDeliversNextToNothing(
      double leased, double bytes, double everyS, boolean givenUp) {
    var delivery = new DeliveryWatch();
    for (double nowS = 0; nowS <= 100; nowS += 0.25) {
      Progress progress =
          Progress.newBuilder().setDeliveredBytes(bytes * Math.floor(nowS / everyS)).build();
      delivery.hear(progress, Math.min(leased, delivery.mostBytesPerS()), TRICKLE, nowS);
      delivery.age(nowS);
    }
    assertThat(delivery.failedAt(100) != null).isEqualTo(givenUp);
  }
}
