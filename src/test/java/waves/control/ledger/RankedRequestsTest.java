package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.HostDrainsTest.SITE;
import static waves.control.ledger.HostDrainsTest.surveyed;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.assertRefused;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.with;
import static waves.control.ledger.LedgerFixture.without;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.Request.Kind;
import waves.site.Moment;
import waves.site.Vm;

/** Each of a VM's requests is served in its turn, and every reader knows them all. */
class RankedRequestsTest {
  private LedgerFixture log = surveyed(SITE.withStaging());

  private void drain(String vm, String to) {
    log.give(
        "drain { name: 'd' hosts: '%s' to_halls: '%c' }".formatted(log.hostOf(vm), to.charAt(0)));
    log.cross(vm, to, true);
    log.give("steer_drain { name: 'd' end: true }");
  }

  @Test
  void theFirstThatIsActiveGivesTheGoal() {
    log.give(
        "drain { name: 'near' hosts: 'a1' }",
        "drain { name: 'far' hosts: 'a1' to_halls: 'c' }",
        "move { vms: 'lone' }");
    assertThat(log.get("lone").requests())
        .map(Request::kind)
        .containsExactly(Kind.DRAIN_ACROSS, Kind.EVACUATION, Kind.DRAIN_WITHIN);
    assertThat(log.boundFor("lone")).containsExactly("c");

    log.give("steer_drain { name: 'far' pause: 'wait' }");
    assertThat(log.boundFor("lone")).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"evacuate {}", "drain { hosts: 'a1' to_halls: 'b' }"})
  void aMemberThatHasCrossedLeavesADrainedHostWithoutHoldingUpItsMate(String across) {
    Vm late = row("db1").withRules(row("db1").rules().withWindow(Moment.after(60), null));
    log = surveyed(with(SITE.withStaging(), late));
    log.give(across);
    log.pass(90_000);
    log.cross("db1", "b1", true);
    log.give("drain { hosts: 'b1' }", "set_paused: true");

    assertThat(log.boundFor("db1")).containsExactly("b");
    assertThat(log.ledger.holds(log.get("db1"), log.nowMs())).isTrue();
    log.cross("db2", "b2", true);
  }

  @Test
  void theOnlyMemberOfAGroupMayGoToAnyHallOfItsDrain() {
    log.give("drain { hosts: 'a1' to_halls: 'a' to_halls: 'b' }");
    assertThat(log.boundFor("db1")).containsExactly("a");

    log.list("a2", row("spare"));
    assertThat(log.boundFor("db1")).containsExactly("a");
    assertAccepted(log.resolveGone("db2"));
    assertThat(log.boundFor("db1")).containsExactly("a", "b");
    log.cross("db1", "b1", false);
  }

  @Test
  void aReturnIsTakenThoughDrainsTookEveryVmToAThirdHall() {
    log.give("move { vms: 'lone' }");
    log.cross("lone", "b1", false);
    drain("lone", "c1");
    log.give("evacuate { back: true }");

    log.cross("lone", "a1", false);
  }

  @Test
  void aCancelDoesNotDenyTheMoveBackOfAStoppedGuestThatItEnds() {
    drain("lone", "a3");
    log.move("lone", true);
    log.list("a3");

    assertThat(log.cancel("lone").getMessage()).isEmpty();
    assertThat(log.get("lone").hasOpenRequest()).isFalse();
  }

  @Test
  void filesKeepTheHostOfAMemberThatIsOnlyToFollowItsGroup() {
    log.list("a2", row("spare"));
    log.resolveGone("db2");
    drain("db1", "c1");
    log.list("a3", row("db2"));
    assertThat(log.boundFor("db2")).containsExactly("c");
    log.list("c1");

    assertRefused(log.survey(without(SITE.withStaging(), "a3")), "a3");
  }
}
