package waves.cli.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import waves.audit.Summary;
import waves.cli.common.Output;
import waves.site.Json;

class SummaryTextTest {
  @Test
  void aBrokenOneHostSaysHowAndWhatFaultsExcuse() throws IOException {
    assertThat(
            text(
                "broken",
                "\"long_pauses\": 2, \"excused_pauses\": 1, \"longest_excused_ms\": 1500"))
        .contains(
            "one-host   broken: 2 long pauses; faults excuse 1 long pause, of up to 1,500 ms");
    assertThat(text("broken", "\"two_copies\": 1, \"lost_guests\": 1"))
        .contains("one-host   broken: two copies ran 1 time, 1 lost guest\n");
  }

  @Test
  void aNightInWhichNothingLandsSaysWhatItSent() throws IOException {
    assertThat(text("held", "")).contains("sent     12.5 GB, and nothing landed;");
  }

  private static String text(String verdict, String oneHost) throws IOException {
    String json =
        """
        {"blocked": [], "sent_gb": 12.5, "promises": {"one-host": "%s"}, "one_host": {%s},
         "findings": {}}
        """
            .formatted(verdict, oneHost);
    Summary summary = Json.MAPPER.readValue(json, Summary.class);
    return Output.text(out -> SummaryText.print(summary, out));
  }
}
