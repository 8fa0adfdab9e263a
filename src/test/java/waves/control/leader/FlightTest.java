package waves.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.Step;
import waves.site.Host;
import waves.site.Vm;

class FlightTest {
  static Flight flight() {
    return new Flight(
        Attempt.getDefaultInstance(),
        new Vm("vm", "a0", 1, 1, "", "", "", 1, 0, null, null, List.of()),
        new Host("a0", "a", "rack", 1, 1, 1000),
        new Host("b0", "b", "rack", 1, 1, 1000),
        new Session("a0", 1),
        new Session("b0", 1),
        0);
  }

  @ParameterizedTest
  @CsvSource({"2.4, 2.4", "2.7, 2.7", "1868, 2.5"})
  void aLeapOfItsSourcesClockIsNoPartOfAPause(double reportedS, double pauseS) {
    Flight flight = flight();
    flight.firstOrderedAtS = 10;
    var report = AttemptReport.newBuilder().setStep(Step.READY).setStoppedForS(reportedS);
    flight.hearSource(report.build(), 12.5);
    assertThat(flight.stoppedForS(12.5)).isEqualTo(pauseS);
    assertThat(flight.stoppedAtS).isEqualTo(12.5 - pauseS);
  }
}
