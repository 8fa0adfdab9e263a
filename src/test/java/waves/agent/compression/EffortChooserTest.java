package waves.agent.compression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Four cores, each of which compresses 250 MB/s as usual, 500 quickly, 62.5 thoroughly and half
 * that at the utmost.
 */
class EffortChooserTest {
  private static final int BATCH_BYTES = 1_000_000;
  private static final int BATCHES = 1_000;

  private final CompressionStage stage = new CompressionStage(1);
  private final EffortChooser chooser = stage.newChooser();

  @ParameterizedTest
  @CsvSource({
    "0.4, 40, 0, 0.09, 0.81, false",
    "0.4, 60, 0, 0.525, 0.375, false",
    "0.4, 160, 0, 0.375, 0, false",
    "0.4, 360, 0, 0, 0, false",
    "0.4, 500, 0.4, 0, 0, false",
    "0.4, 800, 0.9, 0, 0, true",
    "0.95, 40, 0, 0, 0, false",
    "0.95, 1200, 0, 0, 0, true"
  })
  void fillsItsLeaseFirstAndSpendsWhatIsLeftOnFewerBytes(
      double packed,
      double leaseMbS,
      double quick,
      double thorough,
      double utmost,
      boolean isShort) {
    Multiset<Effort> efforts = run(chooser, packed, leaseMbS, 0);
    assertThat((double) efforts.count(Effort.QUICK) / BATCHES).isCloseTo(quick, within(0.01));
    assertThat((double) efforts.count(Effort.THOROUGH) / BATCHES).isCloseTo(thorough, within(0.01));
    assertThat((double) efforts.count(Effort.UTMOST) / BATCHES).isCloseTo(utmost, within(0.01));
    assertThat(chooser.isShortOfCores()).isEqualTo(isShort);
    EffortChooser.Totals totals = chooser.totals(1);
    assertThat(totals.inBytes() / totals.coreS()).isCloseTo(250e6, within(1e3));
  }

  @Test
  void anotherStreamsSpeedComesFirstForAsLongAsItSends() {
    run(stage.newChooser(), 0.4, 380, 0);
    assertThat(run(chooser, 0.4, 40, 0))
        .contains(Effort.QUICK)
        .doesNotContain(Effort.THOROUGH, Effort.UTMOST);
    Multiset<Effort> alone = run(chooser, 0.4, 40, 1);
    assertThat(alone.count(Effort.THOROUGH) + alone.count(Effort.UTMOST))
        .isGreaterThan(BATCHES * 8 / 10);
  }

  @Test
  void isNeverThoroughNearTheEnd() {
    run(chooser, 0.4, 40, 0);
    assertThat(Stream.generate(() -> chooser.next(false)).limit(20)).containsOnly(Effort.USUAL);
  }

  private static Multiset<Effort> run(
      EffortChooser stream, double packed, double leaseMbS, double nowS) {
    Multiset<Effort> efforts = HashMultiset.create();
    for (int i = 0; i < BATCHES; i++) {
      stream.carrying(leaseMbS * 1e6, nowS);
      Effort effort = stream.next(true);
      efforts.add(effort);
      double tookS =
          switch (effort) {
            case QUICK -> 0.002;
            case USUAL -> 0.004;
            case THOROUGH -> 0.016;
            case UTMOST -> 0.032;
          };
      stream.measured(effort, BATCH_BYTES, (int) (packed * BATCH_BYTES), tookS);
    }
    return efforts;
  }
}
