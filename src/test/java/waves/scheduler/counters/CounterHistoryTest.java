package waves.scheduler.counters;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.planner.links.LinkReading;
import waves.scheduler.counters.CounterHistory.Sample;

/** Switches that cache their counters. The link carries 100 bytes a second unless a test says. */
class CounterHistoryTest {
  private static final double RATE = 100;

  private final CounterHistory history = new CounterHistory();
  private final NavigableMap<Double, LinkReading> readings = new TreeMap<>();
  private final Random random = new Random(1);

  /** Polls a little unevenly, as a thread that sleeps does. */
  private void poll(double fromS, double toS, double gapS, DoubleUnaryOperator octets) {
    for (double atS = fromS; atS < toS; atS += gapS + random.nextDouble(0.01)) {
      history.add(new Sample(atS, 0.001, 0, 1e6 + octets.applyAsDouble(atS), null));
      double nowS = atS;
      history.reading("link", 8000, nowS).ifPresent(reading -> readings.put(nowS, reading));
    }
  }

  private static double refreshedAtS(double atS, double periodS) {
    return Math.floor(atS / periodS + 0.4) * periodS;
  }

  @ParameterizedTest
  @CsvSource({"0.7, 0.2", "1, 0.2", "3, 0.2", "5, 0.2", "10, 0.2", "20, 0.2", "3, 1", "5, 2"})
  void thePeriodIsFoundAndNoRateIsThinnerThanItsErrorAllows(double periodS, double gapS) {
    poll(0, 40 * periodS, gapS, atS -> RATE * refreshedAtS(atS, periodS));
    assertThat(readings.values())
        .filteredOn(reading -> !reading.isPending())
        .allSatisfy(reading ->
            assertThat(reading.totalBytesPerS() * (1 + reading.errorShare()))
                .isGreaterThan(0.999 * RATE));
    assertThat(readings.tailMap(2 * periodS + gapS).values()).noneMatch(LinkReading::isPending);
    LinkReading last = readings.lastEntry().getValue();
    assertThat(last.spanS()).isCloseTo(periodS, within(0.015 * periodS));
    assertThat(last.errorShare()).isLessThan(0.015);
    assertThat(last.ageS()).isLessThan(periodS + gapS);
  }

  @Test
  void aCounterThatHasYetToChangeTwiceIsNotTakenForAnIdleLink() {
    poll(0, 7.9, 0.2, atS -> RATE * refreshedAtS(atS, 5));
    assertThat(readings.values()).isNotEmpty().allMatch(LinkReading::isPending);
  }

  @Test
  void aCacheThatIsRefreshedByTheFirstPollAfterItExpiresIsReadToo() {
    double[] readAtS = {0};
    poll(0, 200, 0.2, atS -> RATE * (readAtS[0] = atS - readAtS[0] >= 3 ? atS : readAtS[0]));
    assertThat(readings.tailMap(30.0).values())
        .allSatisfy(reading -> assertThat(reading.totalBytesPerS()).isCloseTo(RATE, within(4.0)));
  }

  @Test
  void aFollowersRarePollsLeaveItReadyToLead() {
    poll(0, 100, 2, atS -> RATE * refreshedAtS(atS, 3));
    poll(100.2, 104, 0.2, atS -> RATE * refreshedAtS(atS, 3));
    assertThat(readings.tailMap(100.0).values())
        .allSatisfy(reading -> assertThat(reading.totalBytesPerS()).isCloseTo(RATE, within(2.0)));
  }

  @Test
  void trafficAfterAnIdleSpellIsNotSpreadOverIt() {
    poll(
        0,
        94,
        0.2,
        atS -> {
          double readS = refreshedAtS(atS, 3);
          return RATE * (Math.min(readS, 60) + Math.max(0, readS - 90));
        });
    assertThat(readings.floorEntry(64.0).getValue().totalBytesPerS()).isCloseTo(RATE, within(1.0));
    assertThat(readings.floorEntry(66.0).getValue().totalBytesPerS()).isZero();
    assertThat(readings.lastEntry().getValue().totalBytesPerS()).isCloseTo(RATE, within(1.0));
  }

  @Test
  void liveCountersOfTrafficThatComesAndGoesShowItsPeaks() {
    poll(0, 20, 0.2, atS -> RATE * (Math.floor(atS) / 2 + Math.min(atS % 1, 0.5)));
    for (double fromS = 1; fromS < 19; fromS++) {
      assertThat(readings.subMap(fromS, fromS + 1).values())
          .anySatisfy(reading -> assertThat(reading.totalBytesPerS()).isCloseTo(RATE, within(0.1)));
    }
  }

  @ParameterizedTest
  @CsvSource({"3, false", "0.1, true"})
  void aCounterOf32BitsGivesNoRateIfItCanWrapUnseen(double periodS, boolean readable) {
    double bytesPerS = 3.2e9;
    for (int poll = 0; poll < 300; poll++) {
      double atS = poll / 5.0;
      double octets = bytesPerS * refreshedAtS(atS + periodS, periodS) % 0x1p32;
      history.add(new Sample(atS, 0.001, 0, octets, null));
      history.reading("link", 40e9, atS).ifPresent(reading -> readings.put(atS, reading));
    }
    assertThat(readings.tailMap(15.0).isEmpty()).isEqualTo(!readable);
    assertThat(readings.tailMap(15.0).values())
        .allSatisfy(
            reading -> assertThat(reading.totalBytesPerS()).isGreaterThan(0.99 * bytesPerS));
  }

  @ParameterizedTest
  @CsvSource({"3, 0.1", "0.1, 3", "3, 5", "5, 3", "3, 3"})
  void migrationsPartCountsOnlyIfItIsRefreshedWithTheTotal(double totalS, double partS) {
    for (int poll = 0; poll < 300; poll++) {
      double atS = poll / 5.0;
      double total = 1e6 + RATE * refreshedAtS(atS, totalS);
      history.add(new Sample(atS, 0.001, 0, total, RATE / 2 * refreshedAtS(atS, partS)));
      history.reading("link", 8000, atS).ifPresent(reading -> readings.put(atS, reading));
    }
    assertThat(readings.tailMap(15.0).values())
        .isNotEmpty()
        .allMatch(reading -> (reading.migrationBytesPerS() != null) == (totalS == partS));
  }

  @Test
  void aCounterThatNeverChangesIsAnIdleLinksInTheEnd() {
    poll(0, 16, 0.2, _ -> 0);
    assertThat(readings.floorEntry(14.0).getValue().isPending()).isTrue();
    assertThat(readings.lastEntry().getValue().isPending()).isFalse();
    assertThat(readings.lastEntry().getValue().totalBytesPerS()).isZero();
  }
}
