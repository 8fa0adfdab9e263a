package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import waves.control.Tuning;
import waves.site.Hop;
import waves.site.Link;

class AllowancePeakTest {
  private static final long BUDGET = 1_000_000;

  private final LinkAccount link =
      new LinkAccount(new Hop(new Link("link", "a", "b", BUDGET, 0), "a"), new Outages());
  private double nowS;

  private long limitAfter(int steps, double stepS) {
    for (int i = 0; i < steps; i++) {
      nowS += stepS;
      link.review(BUDGET, Tuning.LEAST_MARGIN_S, Tuning.forScale(1), nowS);
    }
    return link.limitBytesPerS;
  }

  /** As after a failover: the log holds much, and the sources turn out to hold nothing. */
  @BeforeEach
  void holdAQuarterAndLetItGo() {
    link.budgetBytesPerS = BUDGET;
    link.heldAllowanceBytes = BUDGET / 4;
    link.neededAllowanceBytes = BUDGET / 4;
    limitAfter(1, 0.1);
    link.heldAllowanceBytes = 0;
  }

  @Test
  void anAllowanceIsKeptFreeForASecondAfterItsReleaseAndLittleMore() {
    assertThat(limitAfter(12, 0.1)).isEqualTo(BUDGET * 3 / 4);
    assertThat(limitAfter(4, 0.1)).isEqualTo(BUDGET);
  }

  @Test
  void aLeapOfTheClockDoesNotShortenThat() {
    limitAfter(1, 0.1);
    limitAfter(1, 60);
    assertThat(limitAfter(10, 0.1)).isEqualTo(BUDGET * 3 / 4);
  }

  @Test
  void partOfAnAllowanceIsGivenOnlyWithinWhatIsWanted() {
    link.heldAllowanceBytes = 200_000;
    link.wantedAllowanceBytes = 220_000;
    assertThat(reserve(100_000)).isEqualTo(20_000);
    assertThat(reserve(100_000)).isZero();
    assertThat(reserve(30_000)).isEqualTo(30_000);
  }

  private long reserve(long bytes) {
    long taken = link.reservable(bytes);
    link.holdAllowance(taken);
    return taken;
  }
}
