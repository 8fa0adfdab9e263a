package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RoundCadenceTest {
  private static final long LITTLE = 4096;
  private static final long SOME = 512 << 10;
  private static final long MUCH = 8 << 20;

  private long nowNs;
  private final RoundCadence cadence =
      new RoundCadence(
          true,
          new Ticker() {
            @Override
            public long read() {
              return nowNs;
            }
          });

  private void pass(long ms) {
    nowNs += Duration.ofMillis(ms).toNanos();
  }

  private void makeRound(long bytes, long ms) {
    assertThat(cadence.begins(bytes)).isTrue();
    pass(ms);
    cadence.ended();
  }

  @Test
  void aGuestWithLocalDisksHasEveryRoundAndNeedsNoNotice() {
    makeRound(LITTLE, 1);
    makeRound(LITTLE, 1);
    assertThat(cadence.begins(0)).isFalse();
    assertThat(cadence.isPrepared()).isTrue();
  }

  @Test
  void aGuestOnCephHasFewRoundsUntilItsMemoryIsThrough() {
    cadence.guestMayStall();
    assertThat(cadence.begins(MUCH)).isFalse();
    pass(1000);
    assertThat(cadence.begins(SOME)).isFalse();
    makeRound(MUCH, 10);

    cadence.memoryIsPastFirstPass();
    makeRound(SOME, 10);
    assertThat(cadence.begins(LITTLE)).isFalse();
    pass(500);
    makeRound(LITTLE, 10);
  }

  @Test
  void itIsPreparedOnceItsRoundsAreShortAndTheLastIsFlushed() {
    cadence.guestMayStall();
    cadence.expectStop(true);
    for (long ms : new long[] {4000, 900, 100}) {
      cadence.review(true);
      assertThat(cadence.isPrepared()).isFalse();
      makeRound(SOME, ms);
    }
    cadence.review(false);
    assertThat(cadence.begins(SOME)).isFalse();
    assertThat(cadence.isPrepared()).isFalse();

    cadence.review(true);
    assertThat(cadence.isPrepared()).isTrue();
    assertThat(cadence.begins(SOME)).isFalse();

    pass(RoundCadence.HOLD.toMillis());
    cadence.review(true);
    assertThat(cadence.isPrepared()).isFalse();
    makeRound(LITTLE, 10);
  }

  @Test
  void withSlowRoundsItIsPreparedForLongerThanItIsNot() {
    cadence.guestMayStall();
    cadence.expectStop(true);
    makeRound(SOME, 2000);
    for (int i = 0; i < 3; i++) {
      makeRound(SOME, 2000);
      cadence.review(true);
      pass(2100);
      cadence.review(true);
      assertThat(cadence.isPrepared()).isTrue();
      pass(1000);
      cadence.review(true);
      assertThat(cadence.isPrepared()).isFalse();
    }
  }

  @Test
  void aGuestThatItCannotCatchUpWithIsNotHeldBack() {
    cadence.guestMayStall();
    cadence.expectStop(true);
    makeRound(MUCH, 400);
    makeRound(MUCH, 400);
    makeRound(MUCH, 400);
    assertThat(cadence.isPrepared()).isTrue();
  }

  @Test
  void anIdleGuestIsPreparedWithNoRound() {
    cadence.guestMayStall();
    cadence.expectStop(true);
    assertThat(cadence.begins(0)).isFalse();
    cadence.review(true);
    assertThat(cadence.isPrepared()).isTrue();
  }
}
