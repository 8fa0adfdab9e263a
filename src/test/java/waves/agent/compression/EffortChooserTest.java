package waves.agent.compression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four cores, each of which compresses 250 MB/s as usual, and 62.5 MB/s thoroughly. */
class EffortChooserTest {
  private static final int BATCH_BYTES = 1_000_000;
  private static final int BATCHES = 1_000;

  private final CompressionStage stage = new CompressionStage(1);
  private final EffortChooser chooser = stage.newChooser();

  @ParameterizedTest
  @CsvSource({"0.4, 40, 0.9", "0.4, 160, 0.375", "0.4, 360, 0", "0.4, 500, 0", "0.95, 40, 0"})
  void spendsOnEffortOnlyTheCoresThatItsLeaseLeaves(double packed, double leaseMbS, double share) {
    assertThat(thoroughShare(chooser, packed, leaseMbS, 0)).isCloseTo(share, within(0.01));
    assertThat(chooser.isShortOfCores()).isEqualTo(leaseMbS > 400);
    EffortChooser.Totals totals = chooser.totals(1);
    assertThat(totals.inBytes() / totals.coreS()).isCloseTo(250e6, within(1e3));
  }

  @Test
  void anotherStreamsSpeedComesFirstForAsLongAsItSends() {
    thoroughShare(stage.newChooser(), 0.4, 380, 0);
    assertThat(thoroughShare(chooser, 0.4, 40, 0)).isZero();
    assertThat(chooser.isShortOfCores()).isTrue();
    assertThat(thoroughShare(chooser, 0.4, 40, 1)).isGreaterThan(0.8);
  }

  private static double thoroughShare(
      EffortChooser stream, double packed, double leaseMbS, double nowS) {
    double thorough = 0;
    for (int i = 0; i < BATCHES; i++) {
      stream.carrying(leaseMbS * 1e6, nowS);
      Effort effort = stream.next();
      thorough += effort == Effort.THOROUGH ? 1 : 0;
      double tookS = effort == Effort.THOROUGH ? 0.016 : 0.004;
      stream.measured(effort, BATCH_BYTES, (int) (packed * BATCH_BYTES), tookS);
    }
    return thorough / BATCHES;
  }
}
