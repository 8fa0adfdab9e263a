package waves.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.site.BadInput;

class WhenTest {
  private static final ZonedDateTime BEFORE_CLOCKS_CHANGE =
      ZonedDateTime.parse("2030-03-30T23:00+01:00[Europe/Berlin]");

  @Test
  void anOffsetMayLackItsColon() {
    assertThat(When.epochMs("2030-01-31 06:00:00+0530"))
        .isEqualTo(When.epochMs("2030-01-31T00:30Z"));
  }

  @Test
  void aTimeOfDayIsTheNextOneOnTheWallClock() {
    assertThat(at("23:30")).isEqualTo("2030-03-30T22:30:00Z");
    assertThat(at("6:00")).isEqualTo("2030-03-31T04:00:00Z");
    assertThat(at("+7h")).isEqualTo("2030-03-31T05:00:00Z");
    assertThatThrownBy(() -> at("25:00")).isInstanceOf(BadInput.class);
  }

  @Test
  void inTheHourThatRepeatsATimeIsItsNextPass() {
    long secondPass = Instant.parse("2030-10-27T01:30:00Z").toEpochMilli();
    for (String now : List.of("02:10+01:00", "02:40+02:00")) {
      assertThat(
              When.epochMs("02:30", ZonedDateTime.parse("2030-10-27T" + now + "[Europe/Berlin]")))
          .isEqualTo(secondPass);
    }
  }

  private static Instant at(String text) {
    return Instant.ofEpochMilli(When.epochMs(text, BEFORE_CLOCKS_CHANGE));
  }
}
