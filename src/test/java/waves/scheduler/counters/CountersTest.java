package waves.scheduler.counters;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.planner.links.LinkReading;

class CountersTest {
  private final ExporterCounters exporter;

  CountersTest() throws IOException {
    exporter = new ExporterCounters(Endpoint.of("http://127.0.0.1/unused", null), () -> 0);
  }

  @Test
  void ratesComeFromTwoSamplesAndATrunksPortsAddUp() throws IOException {
    String page =
        """
        # TYPE waves_link_octets_total counter
        waves_link_speed_bits_per_second{port="1",link="a \\"b\\", link=\\"c\\""} 8e3
        waves_link_speed_bits_per_second{port="2",link="a \\"b\\", link=\\"c\\""} 8000
        waves_link_octets_total{link="a \\"b\\", link=\\"c\\""} %d
        waves_link_migration_octets_total{link="a \\"b\\", link=\\"c\\""} %d
        node_load1 0.5
        """;
    assertThat(exporter.readings(page.formatted(100, 10), 0, 1, 1)).isEmpty();
    assertThat(exporter.readings(page.formatted(600, 110), 0.5, 1.5, 1.5))
        .containsExactly(new LinkReading("a \"b\", link=\"c\"", 2000, 1000, 200.0, 0.5, 0));
  }

  @Test
  void eachDirectionHasItsOwnReading() throws IOException {
    String page =
        """
        waves_link_speed_bits_per_second{link="l"} 8000
        waves_link_octets_total{link="l"} %d
        waves_link_in_octets_total{link="l"} %d
        waves_link_in_migration_octets_total{link="l"} %d
        """;
    exporter.readings(page.formatted(100, 200, 10), 0, 1, 1);
    assertThat(exporter.readings(page.formatted(150, 600, 110), 0.5, 1.5, 1.5))
        .containsExactly(
            new LinkReading("l", 1000, 100, null, 0.5, 0),
            new LinkReading("l", 1000, 800, 200.0, 0.5, 0).ofWayIn());
  }

  @Test
  void aCounterThatWasResetGivesNoRateUntilItHasTwoNewSamples() throws IOException {
    exporter.readings(page(5000), 0, 0, 0);
    assertThat(exporter.readings(page(10), 1, 1, 1)).isEmpty();
    assertThat(exporter.readings(page(110), 1, 2, 2).getFirst().totalBytesPerS()).isEqualTo(100);
  }

  @Test
  void aSampleTakenAcrossAFreezeIsNotTrustedForItsTime() throws IOException {
    exporter.readings(page(0), 0, 0, 0);
    assertThat(exporter.readings(page(100), 1, 1, 9)).isEmpty();
    assertThat(exporter.readings(page(1000), 1, 10, 10)).as("it may have been a leap").isEmpty();
    assertThat(exporter.readings(page(1100), 1, 11, 11).getFirst().totalBytesPerS()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 19, 3600})
  void aLeapOfTheClockDoesNotThinTheRates(double leapS) throws IOException {
    List<LinkReading> readings = new ArrayList<>();
    for (int poll = 0; poll < 8; poll++) {
      double atS = 0.25 * poll + (poll < 4 ? 0 : leapS);
      readings.addAll(exporter.readings(page(25L * poll), 0.25, atS, atS));
    }
    assertThat(readings).extracting(LinkReading::totalBytesPerS).hasSize(6).containsOnly(100.0);
  }

  @Test
  void anExporterThatIsAlwaysAsSlowShowsASurgeAtItsNextAnswer() throws IOException {
    for (int poll = 0; poll < 25; poll++) {
      exporter.readings(page(100L * poll), 0.25, poll, poll + 0.75);
    }
    assertThat(exporter.readings(page(2400 + 800), 0.25, 25, 25.75))
        .containsExactly(new LinkReading("a", 1000, 800, null, 1, 0.375, 0.02));
  }

  @Test
  void anExporterWhoseDelayVariesIsReadWithinItsStatedError() throws IOException {
    var random = new Random(1);
    double atS = 0;
    for (int poll = 0; poll < 60; poll++) {
      double answeredS = atS + 1 + 0.5 * random.nextDouble();
      var readings = exporter.readings(page((long) (1e6 * answeredS)), 0.2, atS, answeredS);
      atS = answeredS + 0.2;
      if (poll > 5) {
        LinkReading reading = readings.getFirst();
        assertThat(reading.totalBytesPerS() * (1 + reading.errorShare())).isBetween(0.99e6, 1.3e6);
        assertThat(reading.spanS()).isLessThan(5);
      }
    }
  }

  @Test
  void portsThatAreRefreshedAtDifferentTimesAreEachReadOverTheirOwnPeriod() throws IOException {
    for (int poll = 0; poll < 150; poll++) {
      String page = port(1, "" + 600 * (poll / 15)) + port(2, "" + 600 * ((poll + 3) / 15));
      List<LinkReading> readings = exporter.readings(page, 0.2, poll / 5.0, poll / 5.0);
      if (poll > 50) {
        assertThat(readings.getFirst().totalBytesPerS()).isBetween(380.0, 420.0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"NaN", "", "1000"})
  void aBusyPortWithNoCountOrAStuckOneLeavesItsLinkUnknown(String octets) throws IOException {
    for (int poll = 0; poll < 40; poll++) {
      String sound = "" + 100 * poll;
      boolean broken = poll > 10 && poll < 30;
      String page = port(1, sound) + port(2, broken ? octets : sound);
      List<LinkReading> readings = exporter.readings(page, 0.2, poll / 5.0, poll / 5.0);
      if (broken && poll > 15) {
        assertThat(readings).singleElement().matches(LinkReading::partial);
      } else if (poll == 10 || poll == 39) {
        assertThat(readings.getFirst().totalBytesPerS()).isBetween(999.0, 1001.0);
        assertThat(readings.getFirst().partial()).isFalse();
      }
    }
  }

  @Test
  void theThinLastRateOfAPortThatSticksIsNotRenewedByTheOthers() throws IOException {
    for (int poll = 0; poll < 160; poll++) {
      int octets = 600 * (poll / 15);
      String page =
          port(1, "" + octets) + port(2, "" + octets) + port(3, "" + Math.min(octets, 3660));
      List<LinkReading> readings = exporter.readings(page, 0.2, poll / 5.0, poll / 5.0);
      if (poll >= 105 && !readings.getFirst().partial()) {
        assertThat(poll / 5.0 - readings.getFirst().ageS()).isLessThan(105 / 5.0);
      }
    }
  }

  @Test
  void aStuckPortStaysInDoubtWhileAnotherFlapsAndUntilItCounts() throws IOException {
    for (int poll = 0; poll < 80; poll++) {
      boolean down = poll > 25 && poll < 45;
      String one = port(1, "" + 100 * (down ? 25 : poll));
      String two = port(2, "" + 100 * (poll < 70 ? Math.min(poll, 10) : poll));
      String page = (down ? one.replace(" 4000\n", " 0\n") : one) + two;
      List<LinkReading> readings = exporter.readings(page, 0.2, poll / 5.0, poll / 5.0);
      if (poll > 15 && poll < 70) {
        assertThat(readings).singleElement().matches(LinkReading::partial);
      } else if (poll == 79) {
        assertThat(readings.getFirst().partial()).isFalse();
      }
    }
  }

  @Test
  void aPortThatStopsAsItsTrunkSlowsIsDownAndNotStuck() throws IOException {
    for (int poll = 0; poll < 40; poll++) {
      String ports = port(1, "" + 100 * poll) + port(2, "" + 100 * Math.min(poll, 10));
      List<LinkReading> readings = trunk(poll, poll < 20 ? 8000 : 4000, ports);
      if (poll > 20) {
        assertThat(readings).singleElement().matches(reading -> !reading.partial());
      }
    }
  }

  @Test
  void aBusyPortThatTurnsQuietIsNotLost() throws IOException {
    for (int poll = 0; poll < 100; poll++) {
      long quiet = 10_000_000L * Math.min(poll, 20) + 25_000L * poll;
      String page = port(1, "" + 100_000_000L * poll) + port(2, "" + quiet);
      List<LinkReading> readings =
          exporter.readings(page.replace(" 4000\n", " 5e9\n"), 0.2, poll / 5.0, poll / 5.0);
      if (poll > 5) {
        assertThat(readings).singleElement().matches(reading -> !reading.partial());
      }
    }
  }

  @Test
  void aPortOnStandbyDoesNotHoldUpItsLink() throws IOException {
    for (int poll = 0; poll < 400; poll++) {
      String page =
          port(1, "" + 100_000_000L * poll) + port(2, "" + 120 * (1 + (poll + 100) / 150));
      List<LinkReading> readings =
          exporter.readings(page.replace(" 4000", " 5e9"), 0.2, poll / 5.0, poll / 5.0);
      if (poll > 50) {
        assertThat(readings.getFirst().spanS()).isBetween(0.1, 0.3);
      }
    }
  }

  @Test
  void aPortThatOnceCarriedTrafficIsInDoubtUntilItCountsAFrame() throws IOException {
    for (int poll = 0; poll < 400; poll++) {
      long still = 7_000_000_000L + 120 * (poll / 150);
      String page = port(1, "" + 100_000_000L * poll) + port(2, "" + still);
      List<LinkReading> readings =
          exporter.readings(page.replace(" 4000\n", " 5e9\n"), 0.2, poll / 5.0, poll / 5.0);
      if (poll > 80) {
        assertThat(readings.getFirst().partial()).as("at poll %d", poll).isEqualTo(poll < 150);
      }
    }
  }

  /** Port 1 is down for a while, and port 2's count vanishes or sticks long before. */
  @ParameterizedTest
  @ValueSource(strings = {"NaN", "1000"})
  void aLostCountStaysInDoubtThroughAFlapThoughPortsHaveNoSpeeds(String lost) throws IOException {
    for (int poll = 0; poll < 80; poll++) {
      boolean down = poll > 25 && poll < 45;
      List<LinkReading> readings =
          trunk(
              poll,
              down ? 8000 : 12000,
              port(1, "" + 100 * (down ? 25 : poll))
                  + port(2, poll > 10 && poll < 70 ? lost : "" + 100 * poll)
                  + port(3, "" + 100 * poll));
      if (poll > 15 && (poll < 70 || poll == 79)) {
        assertThat(readings.getFirst().partial()).as("at poll %d", poll).isEqualTo(poll < 70);
      }
    }
  }

  @Test
  void portsThatAreRemovedOrRenamedAreNotMissed() throws IOException {
    for (int poll = 0; poll < 80; poll++) {
      String octets = "" + 100 * poll;
      List<LinkReading> readings =
          trunk(
              poll,
              poll < 15 ? 12000 : poll < 35 ? 8000 : 4000,
              port(1, octets)
                  + (poll < 10 ? port(2, octets) : "")
                  + (poll < 30 ? port(3, octets) : ""));
      if (poll > 35 || (poll > 15 && poll < 30)) {
        assertThat(readings.getFirst().partial()).as("at poll %d", poll).isFalse();
      }
    }
    for (int poll = 80; poll < 120; poll++) {
      String octets = "" + 100 * poll;
      String ports = port(1, octets) + port(poll < 100 ? 4 : 5, octets) + port(6, octets);
      List<LinkReading> readings = trunk(poll, 12000, ports);
      if (poll % 20 > 10) {
        assertThat(readings.getFirst().partial()).as("at poll %d", poll).isFalse();
      }
    }
  }

  /** Polls ports that have only one speed between them. */
  private List<LinkReading> trunk(int poll, int bitsPerS, String ports) throws IOException {
    String page =
        ports.replaceAll(CounterSource.SPEED + ".*\n", "")
            + "%s{link=\"a\"} %d\n".formatted(CounterSource.SPEED, bitsPerS);
    return exporter.readings(page, 0.2, poll / 5.0, poll / 5.0);
  }

  private static String port(int number, String octets) {
    String labels = "{link=\"a\",port=\"%d\"} ".formatted(number);
    return CounterSource.SPEED + labels + "4000\n" + CounterSource.OCTETS + labels + octets + "\n";
  }

  @Test
  void aPageWithoutLinksIsAnError() {
    assertThatThrownBy(() -> exporter.readings("<html>", 0, 0, 0))
        .hasMessageContaining("no waves_link_octets_total");
  }

  @Test
  void aPortWithoutASpeedDoesNotHideTheOthers() throws IOException {
    String odd = "\nwaves_link_octets_total{link=\"spare\"} 5";
    exporter.readings(page(0) + odd, 0, 0, 0);
    assertThat(exporter.readings(page(100) + odd, 1, 1, 1))
        .extracting(LinkReading::totalBytesPerS)
        .containsExactly(100.0);
  }

  private static String page(long octets) {
    return "waves_link_speed_bits_per_second{link=\"a\"} 8000\nwaves_link_octets_total{link=\"a\"} "
        + octets;
  }
}
