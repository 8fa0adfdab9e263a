package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.GIB;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.assertRefused;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.vm;
import static waves.control.ledger.LedgerFixture.with;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.AllowStaging;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.Outcome;
import waves.control.proto.SetSchedule;
import waves.site.Host;
import waves.site.Vm;

/** Only a command changes what was asked, whatever state the VM was in when it was given. */
class StandingRequestsTest {
  private final LedgerFixture log = LedgerFixture.surveyed(SITE);

  private void evacuate() {
    assertAccepted(log.evacuate(Evacuate.newBuilder().setAllowStaging(true)));
  }

  private void revert(long attempt) {
    Entry.Builder entry = Entry.newBuilder();
    entry.getRevertBuilder().setAttempt(attempt).setIncarnation(1);
    log.apply(entry);
    assertThat(log.outcome(attempt)).isEqualTo(Outcome.REVERTED);
  }

  private void assertCancelled(String... vms) {
    assertThat(List.of(vms)).allMatch(vm -> !log.get(vm).due() && log.get(vm).cancelled());
  }

  @Test
  void aCancelHoldsForAGuestThatIsThenReverted() {
    evacuate();
    long attempt = log.admit("lone", "b1", false);
    log.commit(attempt);
    log.cancel();
    revert(attempt);
    assertCancelled("lone");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hall", "a1", "a2"})
  void aLaterEvacuateOfItsHostOutranksTheCancelOfAGuestThatHadLeft(String emptied) {
    evacuate();
    long attempt = log.admit("lone", "b1", false);
    log.commit(attempt);
    log.cancel();

    assertAccepted(
        log.evacuate(
            emptied.equals("hall")
                ? Evacuate.newBuilder()
                : Evacuate.newBuilder().addHosts(emptied)));
    revert(attempt);

    assertThat(log.get("lone").due()).isEqualTo(!emptied.equals("a2"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancelThatAnEvacuateHasFollowedDoesNotReachANewMember(boolean wasGone) {
    evacuate();
    log.cross("db1", "b1", true);
    log.cross("db2", "b2", true);
    if (wasGone) {
      log.list("b2");
    }
    log.cancel();
    evacuate();

    assertAccepted(log.survey(with(SITE, vm("db3", "a1", "db", ""))));

    assertThat(log.get("db3").due()).isTrue();
  }

  @Test
  void aRackThatIsToBeEmptyTakesInTheHostsThatLaterFilesPutThere() {
    assertAccepted(log.survey(with(SITE, new Host("a2", "old", "other", 8 * GIB, 8, 3e9))));
    assertAccepted(log.evacuate(Evacuate.newBuilder().addRacks("rack")));
    assertThat(log.get("spare").due()).isFalse();

    assertAccepted(
        log.survey(with(with(SITE, LedgerFixture.host("a3", "old")), vm("late", "a3", "", ""))));

    assertThat(List.of("spare", "late")).allMatch(vm -> log.get(vm).due());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyALaterMoveBackLandsOnAHostThatIsToBeEmpty(boolean later) {
    log.move("lone", false);
    log.cross("lone", "b1", false);
    log.move("lone", true);
    assertAccepted(log.evacuate(Evacuate.newBuilder().addHosts("a2")));
    log.cross("spare", "b2", false);
    if (later) {
      log.move("lone", true);
    }

    assertThat(log.admit("lone", "a2", false) != 0).isEqualTo(later);
    assertThat(log.get("lone").due()).isTrue();
  }

  @Test
  void anEvacuateOfOneMembersHostLiftsTheCancelOfItsWholeGroup() {
    evacuate();
    log.cross("db1", "b1", true);
    log.cross("db2", "b2", true);
    log.cancel();
    assertAccepted(log.evacuate(Evacuate.newBuilder().addHosts("a1")));

    assertAccepted(log.survey(with(SITE, vm("db3", "a1", "db", ""))));

    assertThat(log.get("db3").due()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostThatJoinsARackToEmptyKeepsOnlyAVmThatWasAskedBackSince(boolean since) {
    assertAccepted(log.survey(with(SITE, new Host("a2", "old", "other", 8 * GIB, 8, 3e9))));
    log.move("spare", false);
    log.cross("spare", "b1", false);
    log.move("spare", true);
    log.cross("spare", "a2", false);
    assertAccepted(log.evacuate(Evacuate.newBuilder().addRacks("rack")));
    if (since) {
      log.move("spare", true);
    }

    assertAccepted(log.survey(SITE));

    assertThat(log.get("spare").due()).isEqualTo(!since);
  }

  @Test
  void aRevertOfANewMemberSendsNoGroupBackToTheHostsThatItHadLeft() {
    evacuate();
    log.cross("db1", "b1", true);
    log.cross("db2", "b2", true);
    long attempt = log.admit("spare", "b1", false);
    log.commit(attempt);
    assertAccepted(log.survey(with(SITE, vm("spare", "a2", "db", ""))));

    revert(attempt);

    assertThat(log.ledger.fleet().isSplit("db")).isTrue();
    assertThat(Inbound.of(log.ledger).groupByHost()).isEmpty();
  }

  @Test
  void filesGiveNoExcludedMateToAGuestThatMayBeReverted() {
    evacuate();
    log.cross("lone", "b1", false);
    log.exclude("lone", true);
    log.commit(log.admit("spare", "b1", false));

    assertRefused(
        log.survey(with(with(SITE, vm("lone", "a1", "pair", "")), vm("spare", "a2", "pair", ""))),
        "spare, which is switching over");
  }

  @Test
  void aCancelHoldsForAGuestThatHasMovedAndIsStartedInTheHallAgain() {
    evacuate();
    log.cross("lone", "b1", false);
    log.cancel("lone");
    log.list("b1");
    log.list("a1", row("lone"), row("db1"));
    assertCancelled("lone");
  }

  @Test
  void aCancelHoldsForASplitGroupOnceItHasTurnedBack() {
    evacuate();
    log.cross("db1", "b1", true);
    log.cancel();
    assertThat(log.get("db2").due()).isTrue();
    log.apply(Entry.newBuilder().setRetreat("db"));
    log.cross("db1", "a1", true);
    assertCancelled("db1", "db2");
  }

  @Test
  void aLaterRequestEndsACancelThatWaits() {
    evacuate();
    log.cross("db1", "b1", true);
    log.cancel();
    log.move("db1", false);
    log.apply(Entry.newBuilder().setRetreat("db"));
    log.cross("db1", "a1", true);
    assertThat(log.get("db1").due()).isTrue();
  }

  @Test
  void aCancelHoldsForAVmThatWasExcludedBeforeItWasAskedFor() {
    log.exclude("lone", true);
    evacuate();
    log.cancel("lone");
    log.exclude("lone", false);
    assertCancelled("lone");
  }

  @ParameterizedTest
  @ValueSource(strings = {"db1", "db2"})
  void anyMemberIncludesItsGroupInARacksEvacuation(String named) {
    log.exclude("db1", true);
    log.evacuate(Evacuate.newBuilder().addHosts("a1"));
    assertThat(log.get("db1").due()).isFalse();
    log.exclude(named, false);
    assertThat(List.of("db1", "db2")).allMatch(vm -> log.get(vm).due());
  }

  @Test
  void aVmThatIsIncludedDuringAReturnGoesHome() {
    log.move("lone", false);
    log.move("spare", false);
    log.cross("lone", "b1", false);
    log.cross("spare", "b1", false);
    log.exclude("lone", true);
    log.evacuate(Evacuate.newBuilder().setBack(true));
    log.exclude("lone", false);
    log.cross("lone", "a1", false);
  }

  @Test
  void aGroupIsNotExcludedWhileARevertMaySplitIt() {
    evacuate();
    log.commit(log.admit("db1", "b1", false), log.admit("db2", "b2", false));
    assertRefused(log.exclude("db1", true), "switching over");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEvacuationCallsOffAnEarlierMoveBack(boolean wholeHall) {
    log.list("a1", row("lone"), row("db1"));
    log.move("lone", false);
    log.cross("lone", "b1", false);
    log.move("lone", true);
    long back = log.admit("lone", "a1", false);
    log.evacuate(wholeHall ? Evacuate.newBuilder() : Evacuate.newBuilder().addHosts("a1"));
    assertThat(log.outcome(back)).isEqualTo(Outcome.ABORTED);
    assertThat(log.get("lone").due()).isFalse();
  }

  @Test
  void aGroupThatWasAlwaysInBothHallsCanBeCancelledAndExcluded() {
    log.survey(with(SITE, row("db2").on("b2")));
    evacuate();
    assertAccepted(log.cancel("db1"));
    assertCancelled("db1");
    assertAccepted(log.exclude("db1", true));
  }

  @Test
  void stagingThatIsAllowedAheadHoldsForTheNextEvacuationAlone() {
    var all = AllowStaging.newBuilder().setEverything(true).setAllowed(true);
    log.command(Command.newBuilder().setAllowStaging(all));
    log.evacuate(SITE);
    log.cross("db1", "b1", true);
    log.cross("db2", "b2", true);
    log.cancel();
    log.evacuate(SITE);
    assertThat(log.ledger.controls().stagingAll()).isFalse();
    log.cancel();
    log.command(Command.newBuilder().setAllowStaging(all));
    log.evacuate(Evacuate.newBuilder().setBack(true));
    assertThat(log.admit("db1", "a1", true)).isPositive();
  }

  @Test
  void longRepliesDoNotFreeTheIdsOfEarlierCommands() {
    List<Vm> group =
        IntStream.range(0, 1_001)
            .mapToObj(i -> vm("m" + i, "a1", "big", "").withMemory(1))
            .toList();
    var big =
        LedgerFixture.surveyed(
            with(SITE, new Host("a1", "old", "rack", GIB, 1_000, 3e9)).withVms(group));
    big.command(
        Command.newBuilder()
            .setId("first")
            .setEvacuate(Evacuate.newBuilder().setAllowStaging(true)));
    big.cross("m0", "b1", true);
    for (int i = 0; i < 101; i++) {
      Entry.Builder cancel = Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION);
      cancel.getCommandBuilder().setId("cancel-" + i).getCancelBuilder().setEverything(true);
      big.ledger.apply(cancel.build());
    }
    assertThat(big.ledger.history().action("first")).isNotNull();
  }

  @Test
  void aMoveBackThatIsOverDoesNotFetchAGuestThatIsLaterMovedCold() {
    log.move("lone", false);
    log.cross("lone", "b1", false);
    log.move("lone", true);
    log.cross("lone", "a1", false);
    log.list("a1", row("db1"));
    log.list("b1", row("lone"));
    assertThat(log.get("lone").due()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingCommitsOnceAPauseOrALaterStartIsLogged(boolean paused) {
    evacuate();
    long attempt = log.admit("lone", "b1", false);
    var later = SetSchedule.newBuilder().setStartEpochMs(log.nowMs() + 60_000);
    log.command(
        paused
            ? Command.newBuilder().setSetPaused(true)
            : Command.newBuilder().setSetSchedule(later));
    log.commit(attempt);
    assertThat(log.outcome(attempt)).isEqualTo(Outcome.ABORTED);
  }
}
