package waves.released.format3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Holds the released formats to what their own releases recorded. Never record one again. */
class ReplayTest {
  @ParameterizedTest
  @EnumSource
  void everyEntryMeansWhatItDidWhenItsFormatWasRecorded(Format format) throws IOException {
    Recording recording = Recording.of(format);
    assertThat(recording.logs()).hasSize(40);
    for (List<Recording.Step> log : recording.logs()) {
      var ledger = new Ledger();
      for (Recording.Step step : log) {
        assertThat(ledger.apply(step.entry()).faults()).isEmpty();
        assertThat(recording.digest(ledger))
            .withFailMessage(
                () -> "The meaning of this released entry has changed.\n" + step.entry())
            .isEqualTo(step.digest());
      }
    }
  }
}
