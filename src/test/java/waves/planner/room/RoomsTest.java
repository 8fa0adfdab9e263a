package waves.planner.room;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static waves.planner.dispatch.StillClusterView.HALLS;
import static waves.planner.dispatch.StillClusterView.LINK;
import static waves.planner.dispatch.StillClusterView.OUT;
import static waves.site.Units.MB;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.KnownBug;
import waves.planner.dispatch.StillClusterView;
import waves.planner.links.LinkReading;
import waves.planner.links.LinkReading.Kind;
import waves.planner.work.Controls;

class RoomsTest {
  private static final double CAPACITY = 5000 * MB;

  private final StillClusterView cluster = new StillClusterView();
  private final Rooms rooms = new Rooms(cluster);

  private void count(double others, double migration, double atS) {
    double total = (others + migration) * MB;
    rooms.counted(new LinkReading(LINK, CAPACITY, total, migration * MB, 0.4, 0), atS);
  }

  private double room(double atS) {
    return rooms.roomBytesPerS(OUT, atS) / MB;
  }

  @Test
  void roomIsWhatOthersLeaveUpToTheBudget() {
    count(1000, 3500, 0);
    assertThat(room(0)).isCloseTo(3500, within(0.01));
    count(3000, 2000, 1);
    assertThat(room(1)).isEqualTo(2000);
  }

  @Test
  void anOperatorsBudgetHolds() {
    cluster.controls = new Controls(false, 0, 0, Map.of(LINK, 500 * MB), Set.of(), Set.of());
    count(0, 0, 0);
    assertThat(room(0)).isEqualTo(500);
  }

  @Test
  void aBudgetAboveTheSitesShareHoldsTooAndShrinksWithTheLink() {
    cluster.controls = new Controls(false, 0, 0, Map.of(LINK, 4500 * MB), Set.of(), Set.of());
    count(0, 0, 0);
    assertThat(room(0)).isEqualTo(4500);
    rooms.counted(new LinkReading(LINK, CAPACITY / 2, 0, 0.0, 0.4, 0), 1);
    assertThat(room(1)).isEqualTo(2250);
  }

  @Test
  void aPeakIsLeftItsRoomForThreeSeconds() {
    count(4000, 0, 0);
    count(0, 0, 2.9);
    assertThat(room(2.9)).isEqualTo(1000);
    count(0, 0, 3.2);
    assertThat(room(3.2)).isCloseTo(3500, within(0.01));
  }

  @Test
  void countersThatHaveYetToGiveARateLeaveNoRoom() {
    for (int atS = 0; atS < 10; atS++) {
      rooms.counted(LinkReading.pending(LINK, CAPACITY), atS);
      assertThat(room(atS + 0.9)).isZero();
    }
    assertThat(room(12)).as("they no longer answer").isCloseTo(1750, within(0.01));
  }

  @Test
  void countersThatMissMigrationsOwnBytesAreNotBelieved() {
    for (int tick = 0; tick < 50; tick++) {
      rooms.counted(new LinkReading(LINK, CAPACITY, 0, null, 0.2, 0), tick / 5.0);
      cluster.carriedBytes += room(tick / 5.0) * MB / 5;
    }
    assertThat(room(10)).isCloseTo(1750, within(0.01));
    assertThat(rooms.warnings(List.of(HALLS), Map.of(), 10))
        .singleElement()
        .asString()
        .contains("--counters");
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "true, 20", "false, 20"})
  void countersThatGetStuckGiveHalfTheRoomThatTheyLastShowed(boolean apart, double idleUntilS) {
    double rate = 0;
    for (int tick = 0; tick < 250; tick++) {
      double atS = tick / 5.0;
      boolean stuck = atS > 10 && atS < 40;
      cluster.carriedBytes += rate / 5;
      double total = stuck ? 0 : 4500 * MB + rate;
      Double migration = apart ? Double.valueOf(stuck ? 0 : rate) : null;
      rooms.counted(new LinkReading(LINK, CAPACITY, total, migration, 0.2, 0), atS);
      double room = rooms.roomBytesPerS(OUT, atS);
      rate = atS < idleUntilS ? 0 : room;
      if (stuck && atS > Math.max(13, idleUntilS + 1)) {
        assertThat(room).as("at %.1f s", atS).isBetween(150 * MB, 250 * MB);
        assertThat(rooms.warnings(List.of(HALLS), Map.of(), atS))
            .singleElement()
            .asString()
            .contains("--counters");
      }
    }
    assertThat(rate).as("they count again").isGreaterThan(300 * MB);
  }

  @Test
  void countersThatStandStillWhileNothingMovesAreTriedOnHalfTheRoomThatTheyLastShowed() {
    count(4500, 0, 0);
    assertThat(rooms.trialBytesPerS(OUT)).isInfinite();
    for (int atS = 1; atS < 20; atS++) {
      count(0, 0, atS);
    }
    assertThat(rooms.trialBytesPerS(OUT)).isEqualTo(250 * MB);
    count(0, 250, 20);
    assertThat(rooms.trialBytesPerS(OUT)).isInfinite();
    assertThat(room(20)).isCloseTo(3500, within(0.01));
  }

  @Test
  void aLinkThatLacksAPortStillFollowsItsSpeed() {
    rooms.counted(new LinkReading(LINK, 0, 0, 0.0, 0.2, 0), 0);
    countInPart(CAPACITY, 0, 1);
    assertThat(room(1)).as("what was counted while it was down is not yet stale").isZero();
    countInPart(CAPACITY, 0, 5);
    assertThat(room(5)).isCloseTo(1750, within(0.01));
    countInPart(CAPACITY / 2, 1000, 6);
    assertThat(room(6)).isEqualTo(750);
    countInPart(0, 0, 7);
    assertThat(rooms.warnings(List.of(HALLS), Map.of(), 7))
        .singleElement()
        .asString()
        .contains("is down");
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0.5, 2000"})
  void whatComesBackUncountedFromAnOutageIsTheTenantsAsBefore(double upShare, double othersMb) {
    count(4400, 0, 0);
    room(0);
    for (int atS = 1; atS <= 6; atS++) {
      rooms.counted(new LinkReading(LINK, upShare * CAPACITY, othersMb * MB, 0.0, 0.2, 0), atS);
    }
    countInPart(CAPACITY, 2000, 10);
    assertThat(room(10)).isCloseTo(300, within(0.01));
    count(1000, 0, 11);
    assertThat(room(11)).isCloseTo(3500, within(0.01));
  }

  @Test
  void aLinkThatComesBackWithItsOnlyCountStuckGetsHalfTheRoomOfBeforeItsOutage() {
    count(4400, 0, 0);
    for (int atS = 1; atS <= 15; atS++) {
      cluster.carriedBytes += atS > 10 ? 100 * MB : 0;
      rooms.counted(new LinkReading(LINK, atS <= 6 ? 0 : CAPACITY, 0, 0.0, 0.2, 0), atS);
      if (atS == 10) {
        assertThat(rooms.trialBytesPerS(OUT) / MB).isCloseTo(300, within(0.01));
      }
    }
    assertThat(room(15)).isCloseTo(300, within(0.01));
  }

  private void countInPart(double capacity, double others, double atS) {
    rooms.counted(
        new LinkReading(LINK, capacity, others * MB, 0.0, 0.2, 0, 0, Kind.PARTIAL, false), atS);
  }

  @Test
  void aReadingThatLacksAPortCanOnlyLowerTheRoom() {
    count(2000, 0, 0);
    rooms.counted(
        new LinkReading(LINK, CAPACITY, 500 * MB, 0.0, 0.2, 0, 0, Kind.PARTIAL, false), 5);
    assertThat(room(5)).isEqualTo(1500);
    rooms.counted(
        new LinkReading(LINK, CAPACITY, 4600 * MB, 100 * MB, 0.2, 0, 0, Kind.PARTIAL, false), 6);
    assertThat(room(6)).isEqualTo(250);
    count(2000, 0, 7);
    assertThat(room(7)).isEqualTo(3000);
  }

  /** Tenants take 90% of the link, and no counters say so. */
  @Test
  @KnownBug(value = "unmeasured-tenants-are-crowded", failsWith = "the room")
  void tenantsThatNoCountersShowKeepTheirShare() {
    room(0);
    assertThat(room(5)).as("the room").isLessThanOrEqualTo(500);
  }

  /** Tenants rise from 20% to 80% at 20 s, and the link is down from 20 s to 28 s. */
  @Test
  @KnownBug(value = "outage-hides-surge-behind-cached-counters", failsWith = "the room")
  void aSurgeIsSeenThoughAnOutageThinsItsFirstReading() {
    for (int atS = 10; atS <= 30; atS += 10) {
      double tenants = atS < 30 ? 1000 : 0.2 * 4000;
      rooms.counted(new LinkReading(LINK, CAPACITY, tenants * MB, 0.0, 10, 0), atS);
    }
    assertThat(room(31)).as("the room").isLessThanOrEqualTo(1000);
  }

  @Test
  void itKeepsUnderQuickPeaksWhereMigrationIsNotCountedApart() {
    double rate = 0;
    for (int tick = 0; tick < 150; tick++) {
      double atS = tick / 5.0;
      cluster.carriedBytes += rate / 5;
      double total = Math.min(CAPACITY, (tick % 5 < 2 ? 4000 * MB : 0) + rate);
      rooms.counted(new LinkReading(LINK, CAPACITY, total, null, 0.2, 0), atS);
      rate = rooms.roomBytesPerS(OUT, atS);
      if (atS > 4) {
        assertThat(rate).as("at %.1f s", atS).isBetween(500 * MB, 1000 * MB);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 20.5", "3, 21.2", "3, 22", "3, 23.4", "5, 20.2", "5, 22.6", "10, 23", "10, 29"})
  void itMakesWayInTimeForTenantsThatAFullLinkHidesBehindCachedCounters(
      int periodS, double surgeS) {
    double rate = 0;
    double bytes = 0;
    double total = 0;
    for (int tick = 1; tick < 600; tick++) {
      double atS = tick / 5.0;
      cluster.carriedBytes += rate / 5;
      bytes += Math.min(CAPACITY, (atS <= surgeS ? 1000 : 4500) * MB + rate) / 5;
      if (tick % (5 * periodS) == 0) {
        total = bytes / periodS;
        bytes = 0;
      }
      double ageS = tick % (5 * periodS) / 5.0;
      rooms.counted(
          atS < periodS
              ? LinkReading.pending(LINK, CAPACITY)
              : new LinkReading(LINK, CAPACITY, total, null, periodS, ageS),
          atS);
      rate = rooms.roomBytesPerS(OUT, atS);
      if (atS >= surgeS + 3 + 2 * periodS) {
        assertThat(rate).as("at %.1f s", atS).isLessThanOrEqualTo(500 * MB);
      }
    }
    assertThat(rate).isGreaterThan(300 * MB);
  }

  @Test
  void staleCountersHalveTheRoomAndSaySo() {
    count(3000, 0, 0);
    assertThat(room(0)).isEqualTo(2000);
    assertThat(room(2.5)).isEqualTo(1000);
    assertThat(rooms.warnings(List.of(HALLS), Map.of(), 2.5))
        .singleElement()
        .asString()
        .contains("--counters");
  }

  @Test
  void withoutCountersItWaitsAndThenTakesHalfTheBudget() {
    assertThat(room(0)).isZero();
    assertThat(room(2)).isCloseTo(1750, within(0.01));
  }

  @Test
  void noRoomIsBlamedOnChatterOrOnTenants() {
    count(5000, 0, 0);
    assertThat(rooms.warnings(List.of(HALLS), Map.of(HALLS, 4000 * MB), 0))
        .singleElement()
        .asString()
        .startsWith("chatter");
    assertThat(rooms.warnings(List.of(HALLS), Map.of(), 0))
        .singleElement()
        .asString()
        .startsWith("tenants");
  }

  @Test
  void aLinkThatWasGivenUpAsFullIsUsedAgainAfterOneReadingOfItsTenantsAlone() {
    int periodS = 10;
    double rate = 0;
    double bytes = 0;
    double total = 0;
    double shutS = 0;
    for (int tick = 1; tick < 750; tick++) {
      double atS = tick / 5.0;
      cluster.carriedBytes += rate / 5;
      bytes += Math.min(CAPACITY, (atS <= 60 ? 1500 : 2000) * MB + rate) / 5;
      if (tick % (5 * periodS) == 0) {
        total = bytes / periodS;
        bytes = 0;
      }
      rooms.counted(
          atS < periodS
              ? LinkReading.pending(LINK, CAPACITY)
              : new LinkReading(LINK, CAPACITY, total, null, periodS, tick % (5 * periodS) / 5.0),
          atS);
      rate = rooms.roomBytesPerS(OUT, atS);
      shutS += atS > 60 && rate < MB ? 0.2 : 0;
    }
    assertThat(shutS).isCloseTo(periodS, within(1.0));
  }

  @Test
  void itMakesWayWithinThreeSecondsForTenantsThatAFullLinkHides() {
    double rate = 0;
    for (int tick = 0; tick < 300; tick++) {
      double atS = tick / 5.0;
      double tenants = atS < 20 ? 500 * MB : 4000 * MB;
      cluster.carriedBytes += rate / 5;
      double total = Math.min(CAPACITY, tenants + rate);
      rooms.counted(new LinkReading(LINK, CAPACITY, total, null, 0.2, 0), atS);
      rate = rooms.roomBytesPerS(OUT, atS);
      if (atS >= 23) {
        assertThat(rate).as("at %.1f s", atS).isLessThanOrEqualTo(1000 * MB);
      } else if (atS > 10 && atS < 20) {
        assertThat(rate).isGreaterThan(3400 * MB);
      }
    }
    assertThat(rate).as("the room, less 3%% of the link").isCloseTo(850 * MB, within(MB));
  }
}
