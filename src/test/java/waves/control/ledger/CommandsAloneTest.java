package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.HostDrainsTest.SITE;
import static waves.control.ledger.HostDrainsTest.surveyed;
import static waves.control.ledger.LedgerFixture.GIB;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.assertRefused;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.vm;
import static waves.control.ledger.LedgerFixture.with;
import static waves.control.ledger.LedgerFixture.without;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Entry;
import waves.control.proto.Revert;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Site;

/** Only a command creates or ends a request, opens a closed host, or lets a program start. */
class CommandsAloneTest {
  private static final Site STAGED = SITE.withStaging();

  /** The empty a3 has a rack to itself. */
  private static final Site RACKS = with(SITE, new Host("a3", "a", "last", 32 * GIB, 8, 3e9));

  private LedgerFixture log = surveyed(STAGED);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesThatGroupADrainedVmWithAnotherMoveNeither(boolean cancelled) {
    if (cancelled) {
      log.give("evacuate {}", "cancel { everything: true }");
    }
    log.give("drain { hosts: 'a2' to_halls: 'b' }");
    log.cross("spare", "b1", false);
    assertAccepted(
        log.survey(with(with(STAGED, vm("spare", "a2", "new", "")), vm("lone", "a1", "new", ""))));
    assertThat(log.boundFor("lone")).isEmpty();

    log.list("a1", row("db1"));
    log.list("a1", row("db1"), row("lone"));
    assertThat(log.boundFor("lone")).as("after a reboot").isEmpty();
  }

  /** A drain takes db1 to hall c while db2 is off, and db2 then starts behind it. */
  private void bootBehindADrainedMate() {
    log.list("a2", row("spare"));
    log.resolveGone("db2");
    log.give("drain { name: 'd' hosts: 'a1' to_halls: 'c' }");
    log.cross("db1", "c1", true);
    log.give("steer_drain { name: 'd' end: true }");
    log.list("a3", row("db2"));
    assertThat(log.boundFor("db2")).containsExactly("c");
  }

  @Test
  void aMemberStopsFollowingOnceItHasLeftItsGroup() {
    bootBehindADrainedMate();
    assertAccepted(log.survey(with(STAGED, vm("db2", "a2", "", "apart"))));

    assertThat(log.get("db2").hasOpenRequest()).isFalse();
  }

  @Test
  void aRebootDoesNotUndoTheCancelOfAMemberThatWasFollowing() {
    bootBehindADrainedMate();
    log.cancel("db2");
    log.list("a3");
    log.list("a3", row("db2"));

    assertThat(log.boundFor("db2")).isEmpty();
  }

  @Test
  void aMoveBackOverrulesEveryEarlierEvacuateOfItsHostWhereverItsVmReboots() {
    log.give("evacuate {}", "evacuate { hosts: 'a1' }", "move { vms: 'lone' back: true }");
    log.list("a1", row("db1"));
    log.list("a2", row("db2"), row("spare"), row("lone"));
    assertThat(log.get("lone").due()).isFalse();

    log.list("a2", row("db2"), row("spare"));
    log.list("a1", row("db1"), row("lone"));
    assertThat(log.get("lone").due()).isFalse();
  }

  @Test
  void aDrainsSwitchoverThatIsRevertedDoesNotEraseAMoveBack() {
    log.give("evacuate {}", "drain { hosts: 'a1' }", "move { vms: 'lone' back: true }");
    long attempt = log.admit("lone", "b1", false);
    log.commit(attempt);
    log.apply(
        Entry.newBuilder()
            .setRevert(
                Revert.newBuilder()
                    .setAttempt(attempt)
                    .setIncarnation(log.ledger.agent("b1").getIncarnation())));
    log.give("steer_drain { name: 'a1' end: true }");

    assertThat(log.hostOf("lone")).isEqualTo("a1");
    assertThat(log.boundFor("lone")).isEmpty();
  }

  @Test
  void aMoveBackThatIsCancelledInItsSwitchoverIsNotItselfUndone() {
    log.give("drain { hosts: 'a1' to_halls: 'b' }");
    log.cross("lone", "b1", false);
    log.give("steer_drain { name: 'a1' end: true }", "move { vms: 'lone' back: true }");
    long attempt = log.admit("lone", "a1", false);
    log.commit(attempt);
    log.cancel("lone");
    log.settle(attempt, "a1", "b1");
    log.give("move { vms: 'lone' back: true }");

    assertThat(log.boundFor("lone")).isEmpty();
  }

  @Test
  void aMemberThatOnlyFilesReviveDoesNotOverrideACancel() {
    log.give("evacuate {}");
    log.cross("db1", "b1", true);
    log.give("resolve_host_off: 'a2'", "cancel { everything: true }");
    assertAccepted(log.survey(without(STAGED, "lone")));
    assertThat(log.ledger.fleet().isSplit("db")).isTrue();
    assertThat(log.boundFor("db2")).isEmpty();

    log.restart("a2");
    log.list("a2", row("db2"), row("spare"));
    assertThat(log.boundFor("db2")).as("once it is seen to run").containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void aClosedHostOpensOnlyByItsNameOrASwapOfTheHalls(String from) {
    Site site = with(RACKS, vm("far", from + 1, "", ""));
    log = surveyed(site);
    log.give("evacuate { racks: 'last' }");
    assertAccepted(log.survey(site.withEvacuation(new Evacuation(from, "a", 3600.0, null))));
    log.give("move { vms: 'far' }");
    assertThat(log.admit("far", "a3", false)).isZero();

    log.give("evacuate {}");
    if (from.equals("c")) {
      assertThat(log.admit("far", "a3", false)).isZero();
      log.give("cordon { host: 'a3' }");
    }
    assertThat(log.admit("far", "a3", false)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hosts: 'b1'", "hall: 'c'", "hall: 'b'"})
  void aDrainIntoAHallOpensItsClosedHostsOnlyIfItSwapsTheHalls(String subject) {
    log = surveyed(with(RACKS, vm("far", subject.contains("'c'") ? "c1" : "b1", "", "")));
    log.give("evacuate { racks: 'last' }", "cancel { everything: true }");

    log.give("drain { %s to_halls: 'a' }".formatted(subject));

    assertThat(log.admit("far", "a3", false) > 0).isEqualTo(subject.equals("hall: 'b'"));
  }

  @Test
  void aWholeHallIsOpenedByItsName() {
    log = surveyed(RACKS);
    log.give(
        "evacuate { racks: 'last' }",
        "cancel { everything: true }",
        "drain { hosts: 'a1' }",
        "cordon { hall: 'b' }");
    assertRefused(log.send("cordon { hall: 'a' cordoned: true }"), "only be opened");
    assertRefused(log.send("cordon { hall: 'z' }"), "z");
    assertThat(log.admit("lone", "a3", false)).isZero();

    log.give("cordon { hall: 'a' }");
    assertThat(log.admit("lone", "a3", false)).isPositive();
  }

  @Test
  void aReturnOfADrainNamedEvacuationDoesNotEndTheEvacuation() {
    log.give("evacuate {}");
    assertRefused(
        log.send("steer_drain { name: 'evacuation' end: true send_back: true }"), "no drain");
    assertThat(log.get("lone").due()).isTrue();
  }

  @Test
  void noProgramStartsWhileTheClusterIsPaused() {
    String start = "steer_drain { name: 'a3' program_starts { host: 'a3' id: 'run' } }";
    log.give("drain { hosts: 'a3' runner: 'ann@one' }", "set_paused: true");
    assertRefused(log.send(start), "waves resume");

    log.give("set_paused: false", start);
  }

  /** db1 has crossed to b1 and then lost its host, a1, and db2 has yet to follow. */
  private void splitWithNoWayBack() {
    log.give("evacuate {}");
    log.cross("db1", "b1", true);
    log.give("resolve_host_off: 'a1'");
  }

  @Test
  void aGroupDoesNotTurnBackUnlessEveryMemberHasAHost() {
    splitWithNoWayBack();
    log.apply(Entry.newBuilder().setRetreat("db"));

    assertThat(List.of(log.boundFor("db1"), log.boundFor("db2")))
        .containsExactly(List.of(), List.of("b"));
  }

  @Test
  void theHostOnWhichItTurnsStaysOpenThoughItsLastGuestLeaves() {
    log = surveyed(with(STAGED, row("spare").on("a3")));
    splitWithNoWayBack();
    log.apply(Entry.newBuilder().setRetreat("db").addWaysBack("a3"));
    log.cross("spare", "b2", false);

    assertThat(Inbound.of(log.ledger).groupByHost()).containsEntry("a3", "db");
    log.cross("db1", "a3", true);
  }
}
