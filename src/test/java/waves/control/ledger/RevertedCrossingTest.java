package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.vm;
import static waves.control.ledger.LedgerFixture.with;

import org.junit.jupiter.api.Test;
import waves.control.proto.Entry;
import waves.control.proto.Outcome;
import waves.control.proto.Revert;
import waves.site.Site;

class RevertedCrossingTest {
  @Test
  void aDrainsCommitThatWasRevertedGivesAFoundSplitNoDirection() {
    LedgerFixture log = foundSplit();
    log.give("drain { hosts: 'a1' to_halls: 'c' }");
    long attempt = log.admit("db1", "c1", true);
    log.commit(attempt);
    log.apply(
        Entry.newBuilder()
            .setRevert(
                Revert.newBuilder()
                    .setAttempt(attempt)
                    .setIncarnation(log.ledger.agent("c1").getIncarnation())));
    assertThat(log.outcome(attempt)).isEqualTo(Outcome.REVERTED);
    log.settle(attempt, "a1", "c1");

    log.give("steer_drain { name: 'a1' end: true }", "evacuate {}");
    log.cross("db1", "b2", true);

    assertThat(log.boundFor("db2")).containsExactly("b");
  }

  @Test
  void aMoveBackLeadsToOneOfTheGroupsTwoHalls() {
    LedgerFixture log = foundSplit();
    log.give("drain { hosts: 'a1' to_halls: 'c' }");
    log.cross("db3", "c1", true);
    log.cross("db1", "c2", true);
    log.give("steer_drain { name: 'a1' end: true }", "move { vms: 'db1' back: true }");

    assertThat(log.boundFor("db2")).as("the member that never left").isEmpty();
    assertThat(log.boundFor("db1")).isEqualTo(log.boundFor("db3")).containsExactly("a");
  }

  @Test
  void andToThatOfTheMemberNamedWhileTheGroupIsInThree() {
    Site site = with(HostDrainsTest.INTO_TWO.withStaging(), vm("db3", "b1", "db", ""));
    LedgerFixture log = HostDrainsTest.surveyed(with(site, vm("db4", "b2", "db", "")));
    log.give("drain { hosts: 'a1' to_halls: 'c' }");
    log.cross("db3", "c1", true);
    log.cross("db1", "c2", true);
    log.give("steer_drain { name: 'a1' end: true }", "move { vms: 'db1' back: true }");
    assertThat(log.boundFor("db2")).isEmpty();
    assertThat(log.boundFor("db1")).isEqualTo(log.boundFor("db4")).containsExactly("a");
  }

  @Test
  void aGroupThatIsDrawnFromTwoHallsGoesOnUntilBothAreLeft() {
    LedgerFixture log =
        HostDrainsTest.surveyed(
            with(HostDrainsTest.NO_EVACUATION.withStaging(), vm("db3", "b1", "db", "")));
    log.give("drain { hosts: 'a1' to_halls: 'c' }");
    log.cross("db3", "c1", true);
    log.give("steer_drain { name: 'a1' end: true }");
    assertThat(log.boundFor("db1")).containsExactly("c");
  }

  private static LedgerFixture foundSplit() {
    return HostDrainsTest.surveyed(
        with(HostDrainsTest.INTO_TWO.withStaging(), vm("db3", "b1", "db", "")));
  }
}
