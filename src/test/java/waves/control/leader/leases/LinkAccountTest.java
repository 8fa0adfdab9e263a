package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.control.Tuning;
import waves.site.Hop;
import waves.site.Link;

class LinkAccountTest {
  @ParameterizedTest
  @CsvSource({"0, 1e9, 6950", "0.01, 1e9, 6880", "0.01, 5000, 5000"})
  void allowancesAndTheSpareShareComeOutOfTheBudgetAndNotTheRoom(
      double spareShare, double roomBytesPerS, long limitBytesPerS) {
    var account =
        new LinkAccount(new Hop(new Link("link", "a", "b", 10_000, 0), "a"), new Outages());
    account.budgetBytesPerS = 7000;
    account.heldAllowanceBytes = 50;
    account.neededAllowanceBytes = 50;
    account.review(roomBytesPerS, Tuning.LEAST_MARGIN_S, Tuning.forScale(1).sparing(spareShare), 0);
    assertThat(account.limitBytesPerS).isEqualTo(limitBytesPerS);
  }

  @ParameterizedTest
  @CsvSource({"0.017, 34, 5000", "0.017, 119, 4660", "0.027, 0, 4800", "0.005, 189, 4620"})
  void theRoomMakesWayForBurstsBeyondTheUsual(
      double marginS, long strandedBytes, long limitBytesPerS) {
    var account =
        new LinkAccount(new Hop(new Link("link", "a", "b", 10_000, 0), "a"), new Outages());
    account.budgetBytesPerS = 7000;
    account.strandedBytes = strandedBytes;
    account.review(5000, marginS, Tuning.forScale(1), 0);
    assertThat(account.limitBytesPerS).isBetween(limitBytesPerS - 1, limitBytesPerS);
  }

  @Test
  void whatOneLaneHasYetToReleaseGoesToNoOtherUntilTheRoomHasMadeWay() {
    var account =
        new LinkAccount(new Hop(new Link("link", "a", "b", 10_000, 0), "a"), new Outages());
    account.budgetBytesPerS = 7000;
    account.wantedAllowanceBytes = 300;
    account.neededAllowanceBytes = 300;
    account.holdAllowance(300);
    account.review(5000, Tuning.MOST_BURST_S, Tuning.forScale(1), 0);
    assertThat(account.reservable(100)).isEqualTo(34);

    account.strandedBytes = 100;
    account.review(5000, Tuning.MOST_BURST_S, Tuning.forScale(1), 0.1);
    assertThat(account.reservable(100)).isEqualTo(100);
    assertThat(account.limitBytesPerS).isBetween(4735L, 4736L);
  }

  @Test
  void strandedBytesAndASecondOfTheRatesFitInTheRoomAndItsUsualBurst() {
    for (int room = 100; room <= 7000; room += 100) {
      for (int stranded = 0; stranded <= 7000; stranded += 10) {
        var account =
            new LinkAccount(new Hop(new Link("link", "a", "b", 10_000, 0), "a"), new Outages());
        account.budgetBytesPerS = 7000;
        account.strandedBytes = stranded;
        account.review(room, Tuning.LEAST_MARGIN_S, Tuning.forScale(1), 0);
        assertThat((double) account.limitBytesPerS)
            .as("beside %d bytes in a room of %d", stranded, room)
            .isLessThanOrEqualTo(Math.max(0, room + Tuning.MOST_BURST_S * 7000 - stranded));
      }
    }
  }

  @Test
  void strandedBytesThatFitInASecondOfTheRoomLeaveSomeOfIt() {
    var account =
        new LinkAccount(new Hop(new Link("link", "a", "b", 10_000, 0), "a"), new Outages());
    account.budgetBytesPerS = 700;
    account.strandedBytes = 240;
    account.review(700, Tuning.LEAST_MARGIN_S, Tuning.forScale(1), 0);
    assertThat(account.limitBytesPerS).isBetween(300L, 700L - 240);
  }

  @Test
  void aRaisedBudgetMakesTenantsBearNoLargerBurst() {
    var account =
        new LinkAccount(new Hop(new Link("link", "a", "b", 10_000, 0), "a"), new Outages());
    account.usualBudgetBytesPerS = 7000;
    account.budgetBytesPerS = 10_000;
    account.strandedBytes = 189;
    account.review(5000, Tuning.LEAST_MARGIN_S, Tuning.forScale(1), 0);
    assertThat(account.limitBytesPerS).isBetween(4619L, 4620L);
  }
}
