package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.HostDrainsTest.SITE;
import static waves.control.ledger.HostDrainsTest.surveyed;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.assertRefused;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.with;
import static waves.control.ledger.LedgerFixture.without;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.control.ledger.rows.RankedRequest;
import waves.control.ledger.rows.RankedRequest.Kind;
import waves.control.proto.Disks;
import waves.control.proto.Entry;
import waves.control.proto.Outcome;
import waves.control.proto.Ruling;
import waves.site.Evacuation;
import waves.site.Link;
import waves.site.Moment;
import waves.site.Site;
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
        .map(RankedRequest::kind)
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
  void aGroupGoesToItsDrainsOtherHallWhileItsOwnHasNoRoom() {
    log.give("drain { hosts: 'a1' to_halls: 'a' to_halls: 'b' }");
    assertThat(log.boundFor("db1")).containsExactly("a");

    log.give("cordon { host: 'a2' cordoned: true }", "cordon { host: 'a3' cordoned: true }");
    assertThat(log.boundFor("db1")).isEqualTo(log.boundFor("db2")).containsExactly("b");

    log.give("cordon { host: 'a3' }");
    assertThat(log.boundFor("db1")).containsExactly("a");
    assertThat(log.boundFor("db2")).isEmpty();
  }

  private void takeLoneToAThirdHall() {
    log.give("move { vms: 'lone' }");
    log.cross("lone", "b1", false);
    drain("lone", "c1");
  }

  @Test
  void aReturnFromAThirdHallIsPartOfItsEvacuation() {
    takeLoneToAThirdHall();
    log.give("evacuate { back: true }");
    assertThat(log.ledger.fleet().vmsLeft()).isOne();

    log.give("steer_drain { name: 'evacuation' pause: 'wait' }");
    assertThat(log.boundFor("lone")).isEmpty();
    log.give(
        "steer_drain { name: 'evacuation' resume: true }",
        "steer_drain { name: 'evacuation' end: true }");
    assertThat(log.boundFor("lone")).isEmpty();
    log.give("evacuate { back: true }");
    log.cross("lone", "a1", false);
  }

  @Test
  void itFetchesAGuestThatWasRebooting() {
    takeLoneToAThirdHall();
    log.give("move { vms: 'spare' }");
    log.cross("spare", "b1", false);
    log.list("c1");
    log.give("evacuate { back: true }");
    log.list("c1", row("lone"));

    log.cross("lone", "a1", false);
  }

  @Test
  void aGroupThatItHasSplitGoesOnThroughItsEnd() {
    log.give("drain { name: 'd' hosts: 'a1' to_halls: 'c' }");
    log.cross("db1", "c1", true);
    log.cross("db2", "c2", true);
    log.give("steer_drain { name: 'd' end: true }", "evacuate { back: true }");
    log.cross("db1", "a1", true);
    assertThat(log.get("db2").drainsOnly()).isFalse();
    log.give("steer_drain { name: 'evacuation' end: true }");

    assertThat(log.ledger.fleet().isSplit("db")).isTrue();
    log.cross("db2", "a2", true);
  }

  private void loseDb2() {
    log.list("a2", row("spare"));
    assertAccepted(log.resolveGone("db2"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"b2", "c1"})
  void aLateMemberFollowsAGroupThatHasMovedTwice(String second) {
    loseDb2();
    if (second.equals("c1")) {
      log.give("evacuate {}");
      log.cross("db1", "b1", false);
    } else {
      drain("db1", "b1");
    }
    drain("db1", second);
    log.list("a2", row("spare"), row("db2"));

    assertThat(log.ledger.fleet().isSplit("db")).isTrue();
    log.cross("db2", second.equals("c1") ? "c2" : "b3", true);
    assertThat(log.boundFor("db2")).isEmpty();
  }

  @Test
  void andOneWhoseMoveForADrainWasCancelled() {
    loseDb2();
    log.give("evacuate {}");
    log.cross("db1", "b1", false);
    log.give("drain { hosts: 'b1' }", "cancel { vms: 'db1' }");
    log.list("a2", row("spare"), row("db2"));

    assertThat(log.boundFor("db1")).isEmpty();
    assertThat(log.boundFor("db2")).containsExactly("b");
  }

  @Test
  void theEndOfTheEvacuationReachesAVmThatADrainTookOffItsHost() {
    log.give("evacuate { hosts: 'a1' start_epoch_ms: 9000000 }");
    drain("lone", "a3");
    log.give("steer_drain { name: 'evacuation' end: true }");

    assertThat(log.boundFor("lone")).isEmpty();
  }

  @Test
  void aVmThatHasMovedBackIsPreparedAgain() {
    log.move("lone", false);
    log.cross("lone", "b1", false);
    log.move("lone", true);
    log.cross("lone", "a1", false);
    log.give("set_preparing: true");

    assertThat(log.ledger.diskRules().goal(log.get("lone"))).isNotNull();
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
    assertRefused(log.survey(without(SITE.withStaging(), "a3")), "a3");
  }

  @Test
  void aDrainThatSplitsAGroupDoesNotReviveItsCancelledMoveBack() {
    log.move("db1", false);
    log.cross("db1", "b1", true);
    log.cross("db2", "b2", true);
    log.give(
        "move { vms: 'db1' back: true }",
        "cancel { vms: 'db1' }",
        "drain { hosts: 'b1' to_halls: 'c' }");
    log.cross("db1", "c1", true);
    log.cross("db2", "c2", true);

    assertThat(log.ledger.fleet().hasWork()).isFalse();
  }

  @Test
  void aMoveBackLeadsToTheHallOfAHostThatFilesHaveDropped() {
    Site site = with(SITE, row("lone").on("c1"));
    log = surveyed(site);
    drain("lone", "b1");
    assertAccepted(log.survey(without(with(site, row("lone").on("b1")), "c1")));
    log.move("lone", true);

    assertThat(log.boundFor("lone")).containsExactly("c");
  }

  @Test
  void aGroupThatIsToldToTurnDoesNotAimAtAHostThatIsOut() {
    log.give("drain { hosts: 'a1' to_halls: 'b' }");
    log.cross("db1", "b1", true);
    log.give("steer_drain { name: 'a1' pause: 'wait' }", "move { vms: 'db1' back: true }");
    assertThat(requireNonNull(log.get("db1").goal()).home()).isEmpty();

    log.give("steer_drain { name: 'a1' end: true }");
    assertThat(requireNonNull(log.get("db1").goal()).home()).isEqualTo("a1");
  }

  @Test
  void aRepeatedReturnLeavesAVmThatWasOnlyToGoWithItsFormerGroup() {
    log = surveyed(with(SITE, row("db2").on("b2")));
    log.move("db1", false);
    log.cross("db1", "b1", false);
    log.give("evacuate { back: true }");
    assertAccepted(
        log.survey(with(log.ledger.fleet().site(), LedgerFixture.vm("db2", "b2", "", ""))));
    log.give("cancel { everything: true }", "evacuate { back: true }");

    assertThat(log.boundFor("db1")).containsExactly("a");
    assertThat(log.boundFor("db2")).isEmpty();
  }

  @Test
  void aMoveBackGivesNoDrainTheClockOfAFinishedNight() {
    log = surveyed(without(SITE, "db1", "db2", "spare"));
    log.give("evacuate { hosts: 'a1' }");
    log.cross("lone", "b1", false);
    log.pass(60_000);
    long askedMs = log.nowMs();
    log.give("move { vms: 'lone' back: true }", "drain { hosts: 'b2' }");

    assertThat(log.ledger.fleet().hostDrains().all().getFirst().getClock().getWindowsFromEpochMs())
        .isGreaterThanOrEqualTo(askedMs);
  }

  @ParameterizedTest
  @ValueSource(strings = {"evacuate {}", "evacuate { hosts: 'a1' }"})
  void norDoesAMoveOut(String night) {
    log = surveyed(without(SITE, "db1", "db2", "spare"));
    log.give(night);
    log.cross("lone", "b1", false);
    log.move("lone", true);
    log.cross("lone", "a1", false);
    long askedMs = log.nowMs();
    log.give("move { vms: 'lone' }", "drain { hosts: 'b2' }");

    assertThat(log.ledger.fleet().hostDrains().all().getFirst().getClock().getWindowsFromEpochMs())
        .isGreaterThanOrEqualTo(askedMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVmThatIsPutFirstIsStillOfItsNight(boolean beforehand) {
    log = surveyed(without(SITE, "db1", "db2", "spare"));
    String first = "move { vms: 'lone' first: true }";
    log.give(beforehand ? first : "evacuate {}", beforehand ? "evacuate {}" : first);
    log.give("drain { hosts: 'b2' }");

    assertThat(log.ledger.fleet().hostDrains().all().getFirst().getClock().getWindowsFromEpochMs())
        .isEqualTo(log.ledger.clock().acknowledgedEpochMs());
  }

  @Test
  void aReturnDropsFromItsGroupTheClosedWindowOfAMemberThatFilesLeftOut() {
    Vm db2 = row("db2");
    Moment closes = Moment.at(log.nowMs() + 3_600_000);
    Site site = with(SITE.withStaging(), db2.withRules(db2.rules().withWindow(null, closes)));
    assertAccepted(log.survey(site));
    log.move("db1", false);
    log.cross("db1", "b1", true);
    log.cross("db2", "b2", true);
    assertAccepted(log.survey(without(site, "db2")));
    log.pass(7_200_000);
    log.give("evacuate { back: true }");

    assertThat(log.ledger.fleet().groups().of("db").timed()).isEmpty();
  }

  @Test
  void aReturnFetchesWhatLeftBeforeFilesAddedATargetHall() {
    log.give("move { vms: 'lone' }");
    log.cross("lone", "b1", false);
    assertAccepted(log.survey(HostDrainsTest.INTO_TWO));
    log.give("evacuate { back: true }");

    assertThat(requireNonNull(log.get("lone").goal()).home()).isEqualTo("a1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orBeforeTheyReplacedIt(boolean cold) {
    log.list("a1", row("lone"), row("db1"));
    log.give("move { vms: 'lone' }");
    if (cold) {
      log.list("a1", row("db1"));
      log.list("b1", row("lone"));
    } else {
      log.cross("lone", "b1", false);
    }
    assertAccepted(log.survey(SITE.withEvacuation(new Evacuation("a", "c", 3600.0, null))));
    log.give("evacuate { back: true }", "cancel { everything: true }", "evacuate { back: true }");

    assertThat(log.ledger.fleet().vmsLeft()).isOne();
    assertThat(requireNonNull(log.get("lone").goal()).home()).isEqualTo("a1");
    log.cross("lone", "a1", false);
  }

  @Test
  void needsKeepNoVmOffTheHostThatADrainTookItFrom() {
    Vm needy = row("lone").withRules(row("lone").rules().withPlacement(List.of("avx"), false, ""));
    log =
        surveyed(with(with(SITE, needy), log.ledger.fleet().host("a3").withLabels(List.of("avx"))));
    drain("lone", "a3");
    log.move("lone", true);
    log.cross("lone", "a1", false);
  }

  @Test
  void aNewEraPausesADrainWhoseProgramMayHaveComeToALaterHost() {
    log.give(
        "drain { name: 'patch' hosts: ['a1', 'a3'] at_once: 1 runner: 'me' }",
        "drain { name: 'plain' hosts: ['b1', 'b2'] at_once: 1 }");
    log.apply(Entry.newBuilder().setDisks(Disks.newBuilder().setBeginsEra(true)));
    assertThat(log.boundFor("lone")).isEmpty();
    assertThat(log.ledger.fleet().hostDrains().get(2).getPaused()).isEmpty();

    log.give("steer_drain { name: 'patch' resume: true }");
    assertThat(log.boundFor("lone")).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"name: 'patch' resume: true", "program_ended { host: 'b2' }"})
  void andSendsNoOtherGuestToSuchAHostOnceItIsFoundEmpty(String word) {
    log = surveyed(with(SITE, row("spare").on("b2")));
    log.list("b2", row("spare"));
    log.give("drain { name: 'patch' hosts: ['b1', 'b2', 'b3'] at_once: 1 runner: 'me' }");
    log.give("move { vms: 'lone' }");
    log.apply(Entry.newBuilder().setDisks(Disks.newBuilder().setBeginsEra(true)));
    assertThat(log.admit("lone", "b3", false)).isZero();

    long attempt = log.admit("lone", "b2", false);
    log.list("b2");
    assertThat(log.outcome(attempt)).isEqualTo(Outcome.ABORTED);
    assertThat(log.ledger.controls().takesVms("b2")).isFalse();

    log.settle(attempt, "a1", "b2");
    log.give("steer_drain { %s }".formatted(word));
    log.cross("lone", "b2", false);
  }

  @Test
  void aLateRepeatUndoesNoLaterCommand() {
    log.give("id: 'old' set_paused: false");
    for (int n = 0; n < 10_000; n++) {
      Entry.Builder pause =
          Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION).setEpochMs(log.nowMs());
      pause.getCommandBuilder().setId("pause-" + n).setSetPaused(true);
      log.ledger.apply(pause.build());
    }
    Entry.Builder repeat = Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION);
    repeat.getCommandBuilder().setId("old").setSetPaused(false);

    for (Ledger ledger :
        List.of(log.ledger, LedgerSnapshots.restore(LedgerSnapshots.take(log.ledger)))) {
      assertRefused(requireNonNull(ledger.apply(repeat.build()).reply()), "no longer kept");
      assertThat(ledger.settings().getPaused()).as("the pause").isTrue();
    }
    log.give("id: 'new' set_paused: false");
    assertThat(log.ledger.settings().getPaused()).isFalse();
  }

  @Test
  void aStagedGroupIsNotExcludedWhileANewLeaderCannotRuleOutACommit() {
    log.move("db1", false);
    long attempt = log.admit("db1", "b1", true);
    Entry.Builder exclude = Entry.newBuilder().addUnconfirmed(attempt);
    exclude.getCommandBuilder().getExcludeBuilder().addVms("db2").setExcluded(true);

    assertRefused(requireNonNull(log.apply(exclude).reply()), "db1", "has crossed");
    assertAccepted(log.exclude("db2", true));
  }

  @Test
  @KnownBug(value = "excluded-group-stays-split-after-a-restore", failsWith = "a move ahead")
  void aGroupRejoinsThoughItWasExcludedBeforeARestoreShowedItsSplit() {
    log.move("db1", false);
    long attempt = log.admit("db1", "b1", true);
    log.exclude("db1", true);
    log.apply(Entry.newBuilder().setDisks(Disks.newBuilder().setBeginsEra(true)));
    log.apply(
        Entry.newBuilder()
            .setRuling(Ruling.newBuilder().setAttempt(attempt).setAtDestination(true)));

    assertThat(log.ledger.fleet().isSplit("db")).isTrue();
    assertThat(log.ledger.fleet().hasWork()).as("a move ahead").isTrue();
  }

  @Test
  void aGroupFollowsAMemberThatIsMovedColdThoughItsDrainHasEnded() {
    log.list("a1", row("lone"), row("db1"));
    log.give("drain { hosts: 'a1' to_halls: 'c' }");
    log.list("a1");
    log.give("steer_drain { done: 'a1' }");
    log.list("c1", row("db1"));

    assertThat(log.boundFor("db2")).containsExactly("c");
  }

  @Test
  void aGroupStaysInItsHallOnceAGuestHasLeftRoomThere() {
    Vm large = LedgerFixture.vm("large", "a3", "", "").withMemory(30 * LedgerFixture.GIB);
    log = surveyed(with(SITE, large));
    log.give("move { vms: 'large' }", "drain { hosts: 'a1' to_halls: 'a' to_halls: 'b' }");
    assertThat(log.boundFor("db1")).containsExactly("b");

    log.cross("large", "b1", false);
    assertThat(log.boundFor("db1")).containsExactly("a");
  }

  @Test
  void aLateMemberFollowsADrainAndThenANight() {
    log = surveyed(with(with(SITE.withStaging(), row("db1").on("c1")), row("db2").on("c2")));
    log.list("c2");
    log.resolveGone("db2");
    drain("db1", "a1");
    log.give("evacuate {}");
    log.cross("db1", "b1", false);
    log.list("c2", row("db2"));

    assertThat(log.boundFor("db2")).containsExactly("b");
  }

  @Test
  void neitherAMoveNorAnotherHostsEvacuationStrandsAVmThatAReturnFetches() {
    Site site = with(without(HostDrainsTest.INTO_TWO, "db1"), LedgerFixture.host("d1", "d"));
    log =
        surveyed(
            site.withLinks(
                Stream.concat(
                        site.links().stream(),
                        Stream.of(
                            new Link("ad", "a", "d", 5e9, 0), new Link("bd", "b", "d", 5e9, 0)))
                    .toList()));
    log.give("evacuate { hosts: 'a1' }");
    log.cross("lone", "b1", false);
    drain("lone", "d1");
    log.give("evacuate { back: true }");
    assertRefused(log.move("lone", false), "neither hall");
    log.give("evacuate { hosts: 'a3' }");

    log.cross("lone", "a1", false);
  }

  @Test
  void aGroupLeavesItsHallOnceAMateHasTakenTheLastRoomThere() {
    log.give("drain { hosts: ['a1', 'a2'] to_halls: 'a' to_halls: 'b' }");
    log.cross("db1", "a3", false);

    assertThat(log.boundFor("db2")).containsExactly("b");
  }

  @Test
  void aReturnFetchesAMateThatFilesAddInAFurtherHall() {
    log = surveyed(without(SITE.withStaging(), "db2"));
    drain("db1", "c1");
    log.give("evacuate { back: true }");
    assertAccepted(log.survey(with(log.ledger.fleet().site(), row("db2").on("c2"))));

    assertThat(log.boundFor("db2")).containsExactly("a");
    assertThat(log.ledger.fleet().toCross("db", "a")).containsExactly("db1", "db2");
  }
}
