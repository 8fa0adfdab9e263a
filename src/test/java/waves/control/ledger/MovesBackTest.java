package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.HostDrainsTest.NO_EVACUATION;
import static waves.control.ledger.HostDrainsTest.SITE;
import static waves.control.ledger.HostDrainsTest.surveyed;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.assertRefused;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.vm;
import static waves.control.ledger.LedgerFixture.with;
import static waves.control.ledger.LedgerFixture.without;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Entry;
import waves.control.proto.Outcome;
import waves.control.proto.Revert;
import waves.planner.work.Goal;
import waves.site.Moment;
import waves.site.Vm;

/** A move back stands until it is met or called off, whichever move it undoes. */
class MovesBackTest {
  private static final String END = "steer_drain { name: 'd' end: true }";

  private LedgerFixture log = surveyed(SITE.withStaging());

  /** A drain takes the VM there, and ends. */
  private void drain(String vm, String to) {
    log.give(
        "drain { name: 'd' hosts: '%s' to_halls: '%c' }".formatted(log.hostOf(vm), to.charAt(0)));
    log.cross(vm, to, true);
    log.give(END);
  }

  private static Vm withWindow(String vm, @Nullable Moment opens, @Nullable Moment closes) {
    return row(vm).withRules(row(vm).rules().withWindow(opens, closes));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a3", "b1"})
  void itReservesTheHallAndMayEnterAHostThatIsEmpty(String via) {
    log = surveyed(without(SITE, "db1"));
    drain("lone", via);
    assertThat(RandomLogsTest.emptyHosts(log.ledger)).contains("a1");

    log.move("lone", true);
    assertThat(RandomLogsTest.emptyHosts(log.ledger)).isEmpty();
    log.cross("lone", "a1", false);
    assertThat(RandomLogsTest.emptyHosts(log.ledger)).contains("a3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainThatWasCalledOffChangesNeitherTheWayBackNorAnEarlierReport(boolean reverted) {
    log = surveyed(with(SITE, row("lone").on("b1")));
    drain("lone", "b2");
    log.give("drain { hosts: 'b2' }");
    long attempt = log.admit("lone", "b3", false);
    if (reverted) {
      log.commit(attempt);
      log.apply(
          Entry.newBuilder().setRevert(Revert.newBuilder().setAttempt(attempt).setIncarnation(1)));
    }
    log.give("steer_drain { name: 'b2' end: true }");
    log.settle(attempt, "b2", "b3");
    log.move("lone", true);

    assertThat(requireNonNull(log.get("lone").goal()))
        .returns("b", Goal::hall)
        .returns("b1", Goal::home);
    assertThat(
            requireNonNull(
                    Journeys.of(
                        log.get("lone"), log.ledger.fleet().hostDrains().all().getFirst().getId()))
                .getSwitchedTo())
        .isEqualTo("b2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupLeavesItsHallOnlyOnceAMembersMoveBackWithinItHasEnded(boolean met) {
    drain("db2", "a3");
    log.give("drain { hosts: 'a1' to_halls: 'b' }");
    long begun = log.admit("db1", "b1", false);
    log.move("db2", true);
    assertThat(log.outcome(begun)).isEqualTo(Outcome.ABORTED);
    log.settle(begun, "a1", "b1");
    assertThat(log.boundFor("db2")).containsExactly("a");
    assertThat(log.boundFor("db1")).isEmpty();
    assertThat(log.get("db1").awaitsMates()).isTrue();
    assertThat(log.admit("db1", "b1", true)).isZero();

    if (met) {
      log.cross("db2", "a2", false);
    } else {
      log.give("move { vms: 'db2' }");
    }
    assertThat(log.boundFor("db1")).isEqualTo(log.boundFor("db2")).containsExactly("b");
  }

  @Test
  void itOutlastsItsGuestsAbsence() {
    Vm found = vm("found", "b1", "", "");
    log.list("b1", found);
    drain("found", "b2");
    for (int time = 0; time < 2; time++) {
      log.list("b2");
      log.pass(2 * Presences.REBOOT_MS);
      log.restart("c1");
      log.list(time == 0 ? "b2" : "b3", found);
      if (time == 0) {
        log.move("found", true);
      }
    }

    assertThat(requireNonNull(log.get("found").goal()))
        .returns("b", Goal::hall)
        .returns("b1", Goal::home);
  }

  @Test
  void itOutlastsTheEndOfTheEvacuationAsOtherMovesDo() {
    drain("spare", "c1");
    log.give(
        "evacuate { hosts: 'a2' }",
        "move { vms: 'lone' }",
        "move { vms: 'spare' back: true }",
        "steer_drain { name: 'evacuation' end: true }");

    assertThat(log.boundFor("spare")).containsExactly("a");
    assertThat(log.boundFor("lone")).containsExactly("b");
    assertThat(log.boundFor("db1")).isEmpty();
  }

  @Test
  void anEvacuateCallsItOffAndALaterOneOutranksThat() {
    drain("lone", "b1");
    log.move("lone", true);
    assertThat(log.send("evacuate {}").getMessage()).contains("calls off", "lone");
    assertThat(log.boundFor("lone")).isEmpty();

    log.move("lone", true);
    log.cross("lone", "a1", false);
  }

  @Test
  void itWaitsForALaterDrainAndThenGoesOn() {
    drain("lone", "b1");
    log.move("lone", true);
    drain("lone", "b2");

    assertThat(requireNonNull(log.get("lone").goal()).home()).isEqualTo("a1");
    log.cross("lone", "a1", false);
  }

  @Test
  void aDrainToAThirdHallDropsNoWayBack() {
    log.give("move { vms: ['lone', 'spare'] }");
    log.cross("lone", "b1", false);
    log.cross("spare", "b1", false);
    log.give(
        "move { vms: 'lone' back: true }",
        "drain { hosts: 'b1' to_halls: 'c' }",
        "move { vms: 'spare' back: true }");
    log.cross("lone", "c1", false);

    log.cross("lone", "a1", false);
    log.cross("spare", "a2", false);
    assertThat(RandomLogsTest.emptyHosts(log.ledger)).contains("a3");
  }

  @Test
  void aReturnFetchesWhatADrainTookToAThirdHall() {
    log.give("move { vms: ['lone', 'spare'] }");
    log.cross("lone", "b1", false);
    log.cross("spare", "b2", false);
    drain("lone", "c1");

    assertThat(log.send("evacuate { back: true }").getVms()).isEqualTo(2);
    log.cross("lone", "a1", false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"db1", "db2"})
  void itTurnsAGroupThatADrainHasSplit(String named) {
    log.give("drain { name: 'd' hosts: ['a1', 'a2'] to_halls: 'b' }");
    log.cross("db1", "b1", true);
    assertRefused(log.move(named, true), "waves drain --pause d");
    log.give(END);
    assertAccepted(log.move(named, true));

    assertThat(log.boundFor("db2")).isEmpty();
    log.cross("db1", "a1", true);
    assertThat(log.ledger.fleet().hasWork()).isFalse();
  }

  @Test
  void itTakesAlongAMemberThatIsAddedOrBootsElsewhere() {
    drain("db1", "b1");
    log.cross("db2", "b2", true);
    log.move("db1", true);
    log.list("b2");
    log.list("b3", row("db2"));
    assertAccepted(log.survey(with(SITE.withStaging(), vm("db3", "b1", "db", ""))));

    assertThat(List.of("db1", "db2", "db3")).map(log::boundFor).containsOnly(List.of("a"));
  }

  @Test
  void itsWindowCountsFromTheDrainAndAShortOneOpens() {
    log = surveyed(with(SITE, withWindow("lone", null, Moment.after(10))));
    log.pass(1_000_000);
    drain("lone", "b1");
    log.move("lone", true);
    log.pass(60_000);
    long attempt = log.admit("lone", "a1", false);
    log.commit(attempt);

    assertThat(log.outcome(attempt)).isEqualTo(Outcome.ABORTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {END, "drain { hosts: 'a2' to_halls: 'b' priority: 9 }"})
  void theWindowOfASplitGroupStaysOpen(String command) {
    log = surveyed(with(SITE.withStaging(), withWindow("db2", Moment.after(900), null)));
    log.give("drain { name: 'd' hosts: 'a1' to_halls: 'b' }");
    log.pass(1_000_000);
    log.cross("db1", "b1", true);
    log.give(command);

    log.cross("db2", "b2", true);
    assertThat(log.ledger.fleet().splits()).isEmpty();
  }

  @Test
  void oneThatABootHasMetIsOver() {
    drain("lone", "a3");
    log.move("lone", true);
    log.list("a3");
    log.list("a1", row("lone"), row("db1"));
    drain("lone", "a3");

    assertThat(log.ledger.fleet().hasWork()).isFalse();
  }

  @Test
  void itUndoesALaterMoveThatIsPendingAndNotAnOlderDrain() {
    drain("lone", "a3");
    log.move("lone", false);
    log.move("lone", true);

    assertThat(log.ledger.fleet().hasWork()).isFalse();
  }

  @Test
  void itLeavesItsVmOutOfALaterReturn() {
    log = surveyed(with(SITE, row("lone").on("b1")));
    drain("lone", "a3");
    log.move("lone", true);
    log.cross("lone", "b1", false);

    assertThat(WayBack.of(log.ledger, log.nowMs()).hosts()).doesNotContainKey("lone");
  }

  @Test
  void aGroupHasOneHallWhicheverMemberIsNamedLast() {
    drain("db1", "b1");
    log.cross("db2", "b2", true);
    drain("db2", "b3");
    log.give("move { vms: ['db1', 'db2'] back: true }");

    assertThat(List.of("db1", "db2")).map(log::boundFor).containsOnly(List.of("a"));
  }

  @Test
  void aStagedGroupThatTurnsBackKeepsIt() {
    drain("db1", "b1");
    log.cross("db2", "b2", true);
    log.move("db1", true);
    log.cross("db1", "a1", true);
    log.apply(Entry.newBuilder().setRetreat("db"));
    log.cross("db1", "b1", true);

    log.cross("db1", "a1", true);
    log.cross("db2", "a3", true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatADrainLeftBehindFollowsItsGroup(boolean movedCold) {
    log = surveyed(NO_EVACUATION);
    if (movedCold) {
      log.give("drain { hosts: 'a1' to_halls: 'b' }");
      log.list("a1");
      log.list("b1", row("db1"));
    } else {
      log.give("resolve_host_off: 'a2'");
      log.give("drain { hosts: 'a1' to_halls: 'b' }");
      log.cross("db1", "b1", false);
      log.restart("a2");
      log.list("a2", row("db2"));
    }

    assertThat(log.ledger.fleet().splits()).hasSize(1);
    log.cross("db2", "b2", false);
    assertThat(log.ledger.fleet().splits()).isEmpty();
  }

  @Test
  void aGroupThatIsReversedTurnsToItsMateAndNotToTheHostsOfAnEarlierCrossing() {
    log =
        surveyed(
            SITE.withStaging()
                .withVms(List.of(vm("db1", "a1", "db", ""), vm("db2", "a2", "db", ""))));
    log.move("db1", false);
    log.cross("db1", "b1", true);
    log.cross("db2", "b1", true);
    log.give("drain { hosts: ['a1', 'a2'] to_halls: 'b' }");
    log.move("db1", true);
    log.cross("db1", "a3", true);
    log.move("db1", false);
    log.apply(Entry.newBuilder().setRetreat("db"));

    assertThat(log.admit("db2", "a2", true)).isZero();
    log.cross("db2", "a3", true);
  }
}
