package waves.planner.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.planner.dispatch.Headway.Mark;
import waves.planner.model.MemoryRate;

class HeadwayTest {
  private final Headway headway = new Headway();

  @Test
  void aStallIsWhatIsLeftSentFourTimesWithNoFall() {
    assertThat(headway.hasStalled(new Mark(100, 0, 0))).isFalse();
    assertThat(headway.hasStalled(new Mark(95, 300, 3))).isFalse();
    assertThat(headway.hasStalled(new Mark(95, 400, 4))).isTrue();
    assertThat(headway.hasStalled(new Mark(95, 500, 5))).isFalse();
  }

  @Test
  void aSlowFallIsNoStall() {
    double left = 100;
    for (int second = 0; second < 50; second++) {
      assertThat(headway.hasStalled(new Mark(left, 100.0 * second, second))).isFalse();
      left = second < 3 ? left * 0.95 : left * 0.8;
    }
  }

  @Test
  void dipsThatLeaveItFurtherOnEachTimeAreNoSetback() {
    headway.resumed(new Mark(1000, 0, 0));
    headway.resumed(new Mark(600, 700, 50));
    headway.resumed(new Mark(300, 1400, 100));
    assertThat(headway.meanRate()).isNull();
  }

  @Test
  void briefCalmsAddUpUntilTheyShowThatDipsUndoTheWork() {
    headway.resumed(new Mark(1000, 0, 0));
    headway.resumed(new Mark(1000, 300, 50));
    assertThat(headway.meanRate()).isNull();
    headway.resumed(new Mark(990, 600, 100));
    assertThat(headway.meanRate()).isEqualTo(new MemoryRate(6));
    headway.calmFor(99);
    assertThat(headway.meanRate()).isNotNull();
    headway.calmFor(101);
    assertThat(headway.meanRate()).isNull();
  }

  @Test
  void aFewDipsWithLittleGainShowTheMeanRateHoweverMuchIsLeft() {
    for (int dips = 0; dips <= 4; dips++) {
      assertThat(headway.meanRate()).isNull();
      headway.resumed(new Mark(1e6 - 10 * dips, 150.0 * dips, 15.0 * dips));
    }
    assertThat(headway.meanRate()).isEqualTo(new MemoryRate(10));
  }
}
