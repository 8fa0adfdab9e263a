package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.GIB;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.assertRefused;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.Outcome;
import waves.control.proto.ProgramFailed;
import waves.control.proto.ProgramRun;
import waves.control.proto.Reply;
import waves.control.proto.Request;
import waves.control.proto.SteerDrain;
import waves.planner.work.Goal;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;

/** EvacuationScopes of hosts, beside each other and beside an evacuation, in three halls. */
class HostDrainsTest {
  static final Site SITE =
      LedgerFixture.SITE
          .withLinks(
              List.of(
                  new Link("ab", "a", "b", 5e9, 0),
                  new Link("ac", "a", "c", 5e9, 0),
                  new Link("bc", "b", "c", 5e9, 0)))
          .withEvacuation(new Evacuation("a", "b", 3600.0, null))
          .withHosts(
              Stream.of("a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2")
                  .map(HostDrainsTest::host)
                  .toList());
  static final Site NO_EVACUATION = SITE.withEvacuation(Evacuation.NONE);
  static final Site INTO_TWO =
      SITE.withEvacuation(new Evacuation("a", List.of("b", "c"), 3600.0, null));

  private LedgerFixture log = surveyed(SITE);

  private static Host host(String name) {
    return new Host(name, name.substring(0, 1), "rack-" + name.charAt(0), 32 * GIB, 8, 3e9);
  }

  static LedgerFixture surveyed(Site site) {
    LedgerFixture log = LedgerFixture.surveyed(site);
    site.hosts().forEach(host -> log.restart(host.name()));
    return log;
  }

  private static AskDrain.Builder of(String... hosts) {
    return AskDrain.newBuilder().addAllHosts(List.of(hosts));
  }

  private static SteerDrain.Builder named(String name) {
    return SteerDrain.newBuilder().setName(name);
  }

  private Reply drain(AskDrain.Builder asked) {
    return log.command(Command.newBuilder().setDrain(asked));
  }

  private Reply steer(SteerDrain.Builder change) {
    return log.command(Command.newBuilder().setSteerDrain(change));
  }

  private Request row(String name) {
    return requireNonNull(log.ledger.fleet().hostDrains().find(name));
  }

  private String goal(String vm) {
    return log.get(vm).goal() instanceof Goal goal ? goal.drain() + goal.halls() : "";
  }

  @Test
  void aMemberMovesAloneWithinItsHallAndTheEvacuationKnowsNothingOfIt() {
    assertThat(drain(of("a1")).getVms()).isEqualTo(2);
    assertThat(List.of(goal("lone"), goal("db1"), goal("db2")))
        .containsExactly("a1[a]", "a1[a]", "");
    assertThat(log.admit("lone", "b1", false)).isZero();
    log.cross("db1", "a3", true);
    log.cross("lone", "a2", false);
    assertThat(row("a1").getMoved()).isEqualTo(2);
    assertThat(log.ledger.fleet().hasWork()).isFalse();
    assertThat(log.get("lone").journey().getSwitchedEpochMs()).isZero();
  }

  @Test
  void aHostThatIsOutLosesTheMovesBoundForItAndGetsNoneUntilItIsBack() {
    log.evacuate(SITE);
    long copying = log.admit("lone", "b1", false);
    long committed = log.admit("spare", "b1", false);
    log.commit(committed);
    assertAccepted(drain(of("b1").setPriority(9)));
    assertThat(log.outcome(copying)).isEqualTo(Outcome.ABORTED);
    log.settle(copying, "a1", "b1");
    log.settle(committed, "b1", "a2");
    assertThat(log.admit("lone", "b1", false)).isZero();
    assertRefused(steer(named("").setDone("b1")), "not empty");
    log.cross("spare", "b2", false);
    assertAccepted(steer(named("").setDone("b1")));
    assertThat(log.admit("lone", "b1", false)).isPositive();
  }

  @Test
  void aHostOfTwoDrainsIsBackOnceBothHaveGivenItBack() {
    drain(of("a3"));
    drain(of("a3", "a1").setName("both"));
    assertRefused(steer(named("").setDone("a3")), "--name");
    assertAccepted(steer(named("both").setDone("a3")));
    assertThat(log.admit("lone", "a3", false)).isZero();
    steer(named("a3").setEnd(true));
    log.cross("lone", "a3", false);
  }

  @Test
  void aRollingDrainTakesTheNextHostOnlyForOneThatIsBackAndNotWhilePaused() {
    AskDrain.Builder patch = of().addRacks("rack-a").setAtOnce(1).setRunner("ops@here");
    drain(patch);
    log.cross("lone", "a3", false);
    log.cross("db1", "a3", false);
    assertThat(goal("spare")).isEmpty();
    assertAccepted(drain(patch));
    assertRefused(drain(patch.setRunner("ops@there")), "ops@here");
    steer(named("rack-a").setPause("it failed"));
    assertAccepted(drain(patch));
    steer(named("rack-a").setDone("a1"));
    assertThat(row("rack-a").getOutList()).isEmpty();
    steer(named("rack-a").setResume(true));
    assertAccepted(steer(named("rack-a").setDone("a1")));
    assertThat(row("rack-a").getOutList()).containsExactly("a2");
    log.cross("spare", "a1", false);
    log.survey(LedgerFixture.with(SITE, host("a4")));
    assertThat(row("rack-a").getWaitingList()).containsExactly("a3", "a4");
  }

  @Test
  void aDrainToOtherHallsTakesWholeGroupsToOneOfThem() {
    log = surveyed(NO_EVACUATION);
    drain(of("a1").addToHalls("b").addToHalls("c"));
    assertThat(List.of(goal("db2"), goal("spare"))).containsExactly("a1[b, c]", "");
    long first = log.admit("db1", "c1", false);
    assertThat(log.admit("db2", "b1", false)).isZero();
    log.commit(first);
    assertThat(log.outcome(first)).isEqualTo(Outcome.UNDECIDED);
    log.commit(first, log.admit("db2", "c2", false));
    assertThat(row("a1").getMoved()).isEqualTo(2);
  }

  @Test
  void aGroupThatADrainHasSplitKeepsItsWayBackAndGoesOnAfterTheEnd() {
    log = surveyed(NO_EVACUATION.withStaging());
    drain(of("a1").addToHalls("b").addToHalls("c"));
    log.cross("db1", "c1", true);
    assertThat(Inbound.of(log.ledger).groupByHost()).containsEntry("a1", "db");
    log.apply(Entry.newBuilder().setRetreat("db"));
    long back = log.admit("db1", "a1", true);
    assertThat(back).isPositive();
    log.apply(Entry.newBuilder().setAdvance("db"));
    steer(named("a1").setEnd(true));
    assertThat(goal("db2")).endsWith("[c]");
    log.cross("db2", "c2", true);
    assertThat(log.ledger.fleet().splits()).isEmpty();
  }

  @Test
  void aVmThatTheNightWantsTooGoesWithItAndFallsBackToItWhenTheDrainEnds() {
    log.evacuate(Evacuate.newBuilder().addHosts("a1"));
    drain(of("a1").setPriority(5));
    assertThat(List.of(goal("lone"), goal("db2"))).containsOnly("a1[b]");
    drain(of("a2"));
    assertThat(log.admit("spare", "a1", false)).isZero();
    steer(named("a1").setEnd(true));
    assertThat(log.admit("spare", "a1", false)).isZero();
    assertThat(goal("lone")).isEqualTo("evacuation[b]");
  }

  @Test
  void aDrainDoesNotWaitForANightThatIsOnlyScheduled() {
    log.evacuate(Evacuate.newBuilder().addHosts("a1").setStartEpochMs(100_000));
    drain(of("a1"));
    log.cross("lone", "a3", false);
    log.pass(100_000);
    log.restart("c1");
    assertThat(List.of(goal("lone"), goal("db1"))).containsExactly("evacuation[b]", "a1[b]");
  }

  @Test
  void aCancelHoldsAgainstEarlierDrainsOnly() {
    drain(of("a1"));
    long attempt = log.admit("lone", "a3", false);
    assertThat(log.cancel("lone").getVms()).isOne();
    assertThat(log.outcome(attempt)).isEqualTo(Outcome.ABORTED);
    drain(of("a1").setName("later"));
    assertThat(goal("lone")).isEqualTo("later[a]");
    log.cancel();
    assertThat(log.ledger.fleet().hasWork()).isFalse();
    assertThat(log.ledger.controls().takesVms("a1")).isFalse();
    steer(named("a1").setResume(true));
    assertThat(List.of(goal("lone"), goal("db1"))).containsExactly("", "a1[a]");
    steer(named("").setRetry("lone"));
    assertThat(goal("lone")).isEqualTo("a1[a]");
  }

  @Test
  void aRetryForOneDrainLeavesACancelStandingAgainstAnother() {
    drain(of("a1").setName("earlier"));
    drain(of("a1").setName("later").addToHalls("b"));
    log.cancel("lone");
    steer(named("earlier").setRetry("lone"));
    assertThat(goal("lone")).isEqualTo("earlier[a]");
    steer(named("earlier").setEnd(true));
    assertThat(goal("lone")).isEmpty();
  }

  @Test
  void aCancelTakesNoMoreRoomInAVmsRowBesideManyDrains() {
    IntStream.range(0, 100).forEach(n -> drain(of("a1").setName("d" + n)));
    log.cancel("lone");
    assertThat(goal("lone")).isEmpty();
    assertThat(log.get("lone").request().getSerializedSize()).isLessThan(20);
    steer(named("d50").setRetry("lone"));
    assertThat(goal("lone")).isEqualTo("d50[a]");
    log.cancel("lone");
    assertThat(goal("lone")).isEmpty();
  }

  @Test
  void drainsOverlapOnlyAsFarAsAHeapHoldsTheirClaims() {
    Site crowded =
        SITE.withVms(
            IntStream.range(0, 60_000)
                .mapToObj(n -> LedgerFixture.vm("v" + n, "a1", "", ""))
                .toList());
    IntStream.range(0, 5).forEach(n -> drain(of("a1").setName("d" + n)));
    LedgerFixture.assertRefused(log.survey(crowded), "would cover 300,005 hosts and VMs");

    steer(named("d4").setEnd(true));
    LedgerFixture.assertAccepted(log.survey(crowded));
    LedgerFixture.assertRefused(drain(of("a1").setName("fifth")), "the limit is 250,000");
    LedgerFixture.assertAccepted(drain(of("a2")));
  }

  @Test
  void aRetryAlsoFreesAVmThatOnlyLaterLandsOnItsHosts() {
    drain(of("b1", "b2").setName("patch").setAtOnce(1));
    log.cancel("lone");
    log.move("lone", false);
    steer(named("patch").setRetry("lone"));
    log.cross("lone", "b2", false);
    steer(named("patch").setSkip("b1"));
    assertThat(goal("lone")).isEqualTo("patch[b]");
  }

  @Test
  void aNightIntoTwoHallsIsReturnedFromBothAndCanBeRepeated() {
    log = surveyed(INTO_TWO);
    for (int night = 0; night < 2; night++) {
      assertThat(log.evacuate(INTO_TWO).getVms()).isEqualTo(4);
      log.cross("lone", "b1", false);
      log.cross("spare", "c1", false);
      log.cancel("db1");
      assertThat(log.evacuate(Evacuate.newBuilder().setBack(true)).getVms()).isEqualTo(2);
      assertThat(requireNonNull(log.get("spare").goal()).home()).isEqualTo("a2");
      log.cross("lone", "a1", false);
      log.cross("spare", "a2", false);
    }
  }

  @Test
  void whatCannotBeDoneIsRefused() {
    log = surveyed(NO_EVACUATION);
    assertRefused(log.evacuate(NO_EVACUATION), "no `evacuate`");
    assertRefused(log.move("lone", false), "no `evacuate`");
    assertRefused(drain(of()), "name hosts");
    assertRefused(drain(of("a9").addToHalls("z")), "a9, z");
    assertRefused(drain(of().setHall("a")), "--to", "--at-once");
    assertRefused(drain(of("a1").setHall("b")), "not all those hosts are in b");
    drain(of("a1"));
    assertRefused(drain(of("a1").addToHalls("b")), "is open");
  }

  @Test
  void endedDrainsAreForgotten() {
    for (int i = 0; i < 120; i++) {
      drain(of("a1").setName("d" + i));
      steer(named("d" + i).setEnd(true));
    }
    assertThat(log.ledger.fleet().hostDrains().all()).hasSize(101);
  }

  @Test
  void aMoveBackUndoesADrainsMoveWhileThatDrainIsPaused() {
    log = surveyed(NO_EVACUATION);
    drain(of("a1").addToHalls("b"));
    log.cross("lone", "b1", false);
    steer(named("a1").setPause("a check failed"));
    assertThat(log.move("lone", true).getMessage()).contains("another host");
    assertThat(log.admit("lone", "a1", false)).isZero();
    log.cross("lone", "a3", false);
    assertThat(log.ledger.fleet().hasWork()).isFalse();
    assertRefused(log.move("lone", true), "no `evacuate`");
  }

  @Test
  void theEvacuationAloneIsPausedWhileMovesBackAndDrainsGoOn() {
    log.evacuate(SITE);
    log.cross("lone", "b1", false);
    log.cross("spare", "b2", false);
    long copying = log.admit("db1", "b1", false);
    steer(named("evacuation").setPause("a check failed"));
    assertThat(log.outcome(copying)).isEqualTo(Outcome.ABORTED);
    log.move("lone", true);
    drain(of("b2"));
    assertThat(List.of(goal("db1"), goal("lone"), goal("spare")))
        .containsExactly("", "evacuation[a]", "b2[b]");
    steer(named("evacuation").setResume(true));
    assertThat(goal("db1")).isEqualTo("evacuation[b]");
  }

  @Test
  void laterDrainsOfAGroupReserveNoHostThatItLeftInTheNight() {
    log = surveyed(SITE.withStaging());
    log.evacuate(Evacuate.newBuilder());
    log.cross("db1", "b1", true);
    log.cross("db2", "b2", true);
    drain(of("b1"));
    long within = log.admit("db1", "b3", true);
    log.commit(within);
    assertThat(Inbound.of(log.ledger).groupByHost()).isEmpty();
    log.settle(within, "b3", "b1");
    drain(of("b2").addToHalls("c"));
    log.cross("db2", "c1", true);
    assertThat(Inbound.of(log.ledger).groupByHost()).containsOnlyKeys("b2");
  }

  @Test
  void aHostThatFilesGiveToAPausedDrainTakesNoGuests() {
    drain(of().addRacks("rack-b").addToHalls("c"));
    steer(named("rack-b").setPause("to look"));
    log.survey(LedgerFixture.with(SITE, host("b4")));
    log.restart("b4");
    assertThat(row("rack-b").getOutList()).contains("b4");
    log.move("lone", false);
    assertThat(log.admit("lone", "b4", false)).isZero();
  }

  @Test
  void aRetryFreesAWholeGroupAndLeavesAPauseStanding() {
    drain(of("a1").addToHalls("b"));
    log.cancel("db1");
    steer(named("").setRetry("db2"));
    assertThat(List.of(goal("db1"), goal("db2"))).containsOnly("a1[b]");
    steer(named("a1").setPause("to look"));
    steer(named("").setRetry("db2"));
    assertThat(log.ledger.fleet().hasWork()).isFalse();
  }

  private static ProgramRun.Builder run(String id) {
    return ProgramRun.newBuilder().setHost("b1").setId(id).setRunner("ana@desk");
  }

  @Test
  void aHostHasOneProgramAtATimeWhateverItsDrains() {
    drain(of("b1"));
    drain(of("b1", "b2").setName("month").setAtOnce(1));
    steer(named("b1").setProgramStarts(run("first")));

    assertThat(steer(named("month").setProgramStarts(run("second"))).getMessage())
        .contains("ana@desk may be working on b1");

    steer(named("").setProgramEnded(run("first")));
    steer(named("month").setProgramStarts(run("third")));
    steer(named("").setProgramEnded(run("first")));
    assertThat(row("month").getRunsList()).containsExactly(run("third").build());
  }

  @Test
  void aHostTakesNoGuestUntilItsProgramHasEndedThoughItsDrainsHave() {
    drain(of("b1").setName("patch"));
    steer(named("patch").setProgramStarts(run("first")));
    steer(named("patch").setEnd(true));
    drain(of("b2").setName("patch"));
    steer(named("patch").setEnd(true));

    assertThat(log.ledger.controls().emptied()).containsExactly("b1");
    assertThat(LedgerSnapshots.restore(LedgerSnapshots.take(log.ledger)).controls().emptied())
        .containsExactly("b1");

    steer(named("").setProgramEnded(run("")));
    assertThat(log.ledger.controls().emptied()).isEmpty();
  }

  @Test
  void noProgramStartsUnderTheOperatorsPause() {
    drain(of("b1"));
    steer(named("b1").setProgramFailed(ProgramFailed.newBuilder().setHost("b1").setStatus(7)));
    steer(named("b1").setPause("to look"));

    assertThat(steer(named("b1").setProgramStarts(run("again"))).getMessage()).contains("paused");
  }

  @Test
  void aProgramThatPassesLiftsOnlyThePauseOfItsOwnFailure() {
    drain(of("b1", "b2", "b3").setName("patch").setAtOnce(1));
    steer(named("patch").setProgramFailed(ProgramFailed.newBuilder().setHost("b1").setStatus(7)));
    assertThat(row("patch").getPaused()).contains("b1, with status 7");
    steer(named("patch").setDone("b1"));
    assertThat(row("patch").getOutList()).containsExactly("b2");

    steer(named("patch").setPause("to look"));
    steer(named("patch").setProgramFailed(ProgramFailed.newBuilder().setHost("b2").setStatus(7)));
    log.cancel();
    steer(named("patch").setDone("b2"));
    assertThat(row("patch").getPaused()).isEqualTo("to look; and all moves were cancelled");
    assertThat(row("patch").getOutList()).isEmpty();
    steer(named("patch").setResume(true));
    assertThat(row("patch").getOutList()).containsExactly("b3");
  }

  @Test
  void aGroupInTwoHallsThatAreBothEmptiedMeetsInAThird() {
    log = surveyed(INTO_TWO.withStaging());
    log.give("evacuate {}");
    log.cross("db1", "b1", true);
    drain(of().setHall("b").addToHalls("a").addToHalls("c"));

    assertThat(List.of("db1", "db2")).map(log::boundFor).containsOnly(List.of("c"));
    log.cross("db2", "c1", true);
    log.cross("db1", "c2", true);
  }

  @Test
  void theHostsThatAReturnHasEmptiedOpenOnlyToTheWayOutAgain() {
    log.evacuate(SITE);
    log.cross("lone", "b1", false);
    log.give("cancel { everything: true }", "evacuate { back: true }");
    log.cross("lone", "a1", false);

    log.evacuate(SITE.withEvacuation(new Evacuation("c", "b", 3600.0, null)));
    assertThat(log.ledger.fleet().scopes().keptEmpty()).contains("b1");

    log.evacuate(SITE);
    assertThat(log.admit("lone", "b1", false)).isPositive();
  }

  @Test
  void aHostThatFilesAddToARackOfADrainedHallTakesNoGuestsWhileItWaitsForItsTurn() {
    drain(of().setHall("c").addToHalls("b").setAtOnce(2));

    Site more =
        SITE.withHosts(Stream.concat(SITE.hosts().stream(), Stream.of(host("c3"))).toList());
    log.survey(more);

    assertThat(log.ledger.controls().emptied()).containsExactlyInAnyOrder("c1", "c2");
    assertThat(log.ledger.controls().cordoned()).containsExactly("c3");

    log.survey(
        more.withHosts(Stream.concat(more.hosts().stream(), Stream.of(host("c4"))).toList()));
    assertThat(log.ledger.controls().cordoned()).containsExactly("c3", "c4");
  }
}
