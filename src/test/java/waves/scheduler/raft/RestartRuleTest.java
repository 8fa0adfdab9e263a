package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import waves.KnownBug;
import waves.scheduler.raft.wire.Report;

class RestartRuleTest {
  private final RestartRule rule = new RestartRule("a");

  @Test
  void oneProvedDiskOfThreeDoesNotHideAColdStart() {
    Report own = report("abc", 2, at(2, 9), false);
    rule.heard("b", report("abc", 1, at(1, 5), true));
    assertThat(rule.coldStart(own)).as("with a vouch").isPresent();

    rule.heard("c", report("abc", 2, at(2, 9), false));
    assertThat(rule.coldStart(own)).isPresent();

    rule.heard("c", report("abc", 2, at(2, 9), true));
    assertThat(rule.coldStart(own)).isEmpty();
  }

  /** With c it had committed up to entry 9, and was then restored to entry 5. */
  @Test
  @KnownBug(value = "false-vouch-loses-commands", failsWith = "a vote for a log that lacks them")
  void aRestoredDiskThatIsVouchedForLosesNoCommand() {
    rule.heard("b", report("abc", 1, at(1, 5), true));
    rule.unreachable("c");
    rule.vouch();
    rule.advance(report("abc", 1, at(1, 5), false));
    assertThat(rule.admitsLog(at(1, 5))).as("a vote for a log that lacks them").isFalse();
  }

  @Test
  void oneOfThreeNeedsBothOthers() {
    Report own = report("abc", 1, at(1, 5), false);
    rule.heard("b", report("abc", 4, at(3, 9), true));
    rule.advance(own);
    assertThat(rule.unheard(own)).containsExactly("c");
    assertThat(rule.admitsTerm(99)).isFalse();
    assertThat(rule.admitsLog(at(99, 99))).isFalse();

    rule.heard("c", report("abc", 3, at(3, 20), false));
    rule.advance(own);

    assertThat(rule.admitsTerm(4)).isFalse();
    assertThat(rule.admitsTerm(5)).isTrue();
    assertThat(rule.admitsLog(at(3, 19))).isFalse();
    assertThat(rule.admitsLog(at(3, 20))).isTrue();
  }

  @Test
  @KnownBug(value = "rebooted-scheduler-needs-more-than-a-majority", failsWith = "still waits")
  void aRebootedReplicaTakesPartWithOneOtherOfThree() {
    rule.heard("b", report("abc", 3, at(3, 9), true));
    rule.advance(report("abc", 3, at(3, 9), false));

    assertThat(rule.waiting()).as("it still waits").isFalse();
  }

  @Test
  void aMajorityOfFiveIsEnoughOnlyIfCaughtUpAndThenOnlyForALaterLeadersLog() {
    Report own = report("abcde", 0, Positions.EMPTY, false);
    rule.heard("b", report("abcde", 2, at(2, 7), true));
    rule.heard("c", report("abcde", 2, at(2, 7), true));
    rule.heard("d", report("abcde", 2, at(2, 7), false));
    rule.advance(own);
    assertThat(rule.waiting()).isTrue();

    rule.heard("d", report("abcde", 2, at(2, 7), true));
    rule.advance(own);

    assertThat(rule.admitsLog(at(2, 1000))).isFalse();
    assertThat(rule.admitsLog(at(3, 8))).isTrue();
  }

  @Test
  void theFloorDoesNotChaseTheLogAndHoldsUntilTheDiskHasTermAndLog() {
    Report own = report("ab", 0, Positions.EMPTY, false);
    rule.heard("b", report("ab", 2, at(2, 7), true));
    rule.advance(own);
    rule.heard("b", report("ab", 3, at(3, 500), true));
    rule.advance(own);

    rule.stored(2, at(2, 7));
    rule.stored(3, at(2, 6));
    assertThat(rule.caughtUp()).isFalse();
    rule.stored(3, at(2, 7));
    assertThat(rule.caughtUp()).isTrue();
  }

  @Test
  void anOldDiskPollsTheMembersOfTheBestLog() {
    Report own = report("abc", 1, at(1, 5), false);
    rule.heard("b", report("abd", 2, at(2, 9), true));
    rule.heard("c", report("abc", 1, at(1, 5), true));
    rule.advance(own);

    assertThat(rule.waiting()).isTrue();
    assertThat(rule.unheard(own)).containsExactly("d");
  }

  @Test
  void vouchingStillRespectsThoseWhoAnswer() {
    Report own = report("abc", 1, at(1, 5), false);
    rule.heard("b", report("abc", 2, at(2, 9), true));

    rule.vouch();
    rule.advance(own);

    assertThat(rule.admitsLog(at(1, 5))).isFalse();
    assertThat(rule.admitsLog(at(2, 9))).isTrue();
  }

  private static TermIndex at(long term, long index) {
    return TermIndex.valueOf(term, index);
  }

  private static Report report(String members, long term, TermIndex logEnd, boolean caughtUp) {
    Report.Builder report =
        Report.newBuilder().setTerm(term).setLogEnd(Positions.toWire(logEnd)).setCaughtUp(caughtUp);
    members.chars().forEach(id -> report.putMembers(Character.toString(id), "host:1"));
    return report.build();
  }
}
