package waves.audit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Standing;
import waves.site.Moment;
import waves.site.Store;
import waves.site.VmRules;

/**
 * Each promise is broken on purpose for a drain, and beside it stands the nearest night that keeps
 * it.
 */
class DrainsAuditTest {
  private static void holds(History night) {
    assertThat(night.judge().findings()).isEmpty();
  }

  private static void breaks(String promise, String words, History night) {
    assertThat(night.failures()).containsEntry(promise, PromiseVerdict.BROKEN);
    assertThat(night.judge().findings().get(promise)).anyMatch(one -> one.contains(words));
  }

  /** Hall a has been emptied into c1 by 21 s. */
  private static History night() {
    return new History()
        .threeHalls()
        .move("solo", "a1", "c1", 10, 0.05)
        .move("web", "a1", "c1", 20, 0.05)
        .move("db", "a2", "c1", 20, 0.05);
  }

  private static History asked() {
    return night().ask(30, Action.DRAIN, 0, "patch", "b1").drain(31, "", "b1", "");
  }

  private static History drained() {
    return asked().move("one", "b1", "b3", 40, 0.05).drain(42, "", "", "b1");
  }

  /** Its first host is empty at 42 s. */
  private static History rolling() {
    return night()
        .ask(30, Action.DRAIN, 1, "patch", "b1", "b2")
        .move("one", "b1", "b3", 40, 0.05)
        .drain(42, "b2", "", "b1");
  }

  @Test
  void theSameCommandOpensANewDrainOnlyIfFilesDroppedTheHostThatWasLeft() {
    for (String dropped : List.of("b2", "c1")) {
      History night =
          repeated(
              rolling()
                  .ask(43, Action.GIVE_BACK, 0, "patch", "b1")
                  .ask(42.5, Action.LEAVE_OUT, 0, dropped));
      assertThat(night.failures().get("durable") == PromiseVerdict.BROKEN)
          .isEqualTo(dropped.equals("c1"));
    }
  }

  @Test
  void andNotIfTheDrainWasSeenToWaitForThatHostAgain() {
    History night =
        rolling().ask(35, Action.LEAVE_OUT, 0, "b2").ask(43, Action.GIVE_BACK, 0, "patch", "b1");
    assertThat(repeated(night).failures()).containsEntry("durable", PromiseVerdict.BROKEN);
  }

  @Test
  void aHostThatFilesInventedKeepsADrainOpenUntilItIsGivenBack() {
    String words = "a drain had its destination out";
    breaks("durable", words, filledAfterARepeat());
    History invented = filledAfterARepeat().ask(22, Action.INVENT, 0, "ghost");
    holds(invented);
    breaks("durable", words, invented.ask(27, Action.GIVE_BACK, 0, "patch", "ghost"));
    breaks(
        "durable",
        words,
        filledAfterARepeat()
            .ask(22, Action.INVENT, 0, "ghost")
            .ask(27, Action.END_DRAIN, 0, "patch"));
  }

  @Test
  void anInventedHostThatAwaitsItsTurnKeepsADrainOpenUntilFilesMayHaveDroppedIt() {
    String words = "a drain had its destination out";
    breaks("durable", words, filledAfterARepeat("ghost", ""));
    History invented = filledAfterARepeat("ghost", "").ask(22, Action.INVENT, 0, "ghost");
    holds(invented);
    breaks("durable", words, invented.ask(27, Action.HALLS, 0, "a", "b"));
  }

  private static History filledAfterARepeat() {
    return filledAfterARepeat("", "ghost");
  }

  /** A drain gives b3 back and is asked for again. The evacuation then sends a guest there. */
  private static History filledAfterARepeat(String waiting, String emptying) {
    return History.withGroupMoved()
        .threeHalls()
        .ask(23, Action.DRAIN, 0, "patch", "b3")
        .drain(24, waiting, emptying, "b3")
        .ask(25, Action.GIVE_BACK, 0, "patch", "b3")
        .ask(28, Action.DRAIN, 0, "patch", "b3")
        .move("solo", "a1", "b3", 40, 0.05);
  }

  /** The drain is asked for again, and a new guest leaves the host that it had given back. */
  private static History repeated(History night) {
    return night
        .ask(50, Action.DRAIN, 1, "patch", "b1", "b2")
        .add(new Event.Created(45, "new", "b1", 1 << 20, 1, 0))
        .add(new Event.Running(45, "new", "b1", 0, 0))
        .move("new", "b1", "b3", 60, 0.05);
  }

  @Test
  void eachDrainHasItsOwnFiguresAndTheNightEndsWithTheEvacuation() {
    holds(drained());
    assertThat(drained().judge().timeS()).isEqualTo(19.05);
    assertThat(drained().judge().drains())
        .containsExactly(
            new Summary.Drain("evacuation", 0, 4.0, 19.05, 3, List.of()),
            new Summary.Drain("patch", 29, 34.0, 39.05, 1, List.of()));
  }

  @Test
  void aMoveMustBeOneThatADrainAsksFor() {
    breaks("durable", "two switched over", drained().move("two", "b2", "b3", 50, 0.05));
    breaks("durable", "never asked for", asked().move("one", "b1", "c1", 40, 0.05));
    holds(asked().ask(30, Action.DRAIN_TO, 0, "patch", "c").move("one", "b1", "c1", 40, 0.05));
    breaks("durable", "one switched over", drained().ask(32, Action.END_DRAIN, 0, "patch"));
    breaks("durable", "paused", drained().ask(32, Action.PAUSE, 0));
    History paused = drained().ask(32, Action.PAUSE_DRAIN, 0, "patch");
    breaks("durable", "one switched over", paused);
    holds(paused.ask(33, Action.RESUME_DRAIN, 0, "patch"));
    History cancelled = drained().ask(31, Action.CANCEL, 0, "one");
    breaks("durable", "one switched over", cancelled);
    breaks("durable", "one switched over", cancelled.ask(32, Action.RESUME_DRAIN, 0, "patch"));
    holds(cancelled.ask(33, Action.RETRY, 0, "", "one"));
  }

  @Test
  void onlyALaterMoveFetchesAGuestFromAFurtherHall() {
    breaks("durable", "solo began to move at 49", fetched());
    breaks("durable", "solo began to move at 49", fetched().ask(27, Action.MOVE, 0, "solo"));
    assertThat(fetched().ask(32, Action.MOVE, 0, "solo").judge().findings().toString())
        .doesNotContain("solo began");
  }

  @Test
  void aMoveThatHasBeenMetDoesNotFetchItAgain() {
    History night =
        fetched()
            .without(event -> event.atS() == 50)
            .ask(32, Action.MOVE, 0, "solo")
            .add(new Event.Receiving(45, "solo", "b3"))
            .add(new Event.Stopped(47, "solo", "c1", 1, 42))
            .add(new Event.Running(47.05, "solo", "b3", 2, 42))
            .ask(48, Action.DRAIN, 0, "again", "b3")
            .ask(48, Action.DRAIN_TO, 0, "again", "c")
            .add(new Event.Receiving(52, "solo", "c1"))
            .add(new Event.Stopped(54, "solo", "b3", 2, 42))
            .add(new Event.Running(54.05, "solo", "c1", 3, 42))
            .add(new Event.Receiving(70, "solo", "b1"));
    breaks("durable", "solo began to move at 69", night);
    assertThat(night.judge().findings().toString()).doesNotContain("solo began to move at 44");
  }

  @Test
  void norDoesAReturnThatWasRefused() {
    History night =
        new History()
            .threeHalls()
            .move("solo", "a1", "c1", 10, 0.05)
            .ask(20, Action.HALLS, 0, "a", "b")
            .ask(30, Action.HALLS, 0, "b", "a")
            .ask(31, Action.EVACUATE, 0)
            .ask(40, Action.RETURN, 0, Event.Outcome.REFUSED)
            .add(new Event.Receiving(50, "solo", "a1"));
    breaks("durable", "solo began to move", night);
  }

  private static History fetched() {
    return new History()
        .threeHalls()
        .ask(0.5, Action.HALLS, 0, "a", "b")
        .ask(30, Action.DRAIN, 0, "patch", "a1")
        .ask(30, Action.DRAIN_TO, 0, "patch", "c")
        .move("solo", "a1", "c1", 40, 0.05)
        .add(new Event.Receiving(50, "solo", "b3"));
  }

  @Test
  void soDoesAMoveThatWasTakenWhileItRanThere() {
    String words = "solo began to move at 19";
    breaks("durable", words, stranded());
    breaks("durable", words, stranded().ask(2, Action.MOVE, 0, "solo"));
    breaks("durable", words, stranded().ask(32, Action.MOVE, 0, Event.Outcome.REFUSED, "solo"));
    breaks("durable", words, stranded().ask(32, Action.MOVE, 0, "web"));
    assertThat(stranded().ask(32, Action.MOVE, 0, "solo").judge().findings().toString())
        .doesNotContain("solo began");
  }

  /** Solo's hall is no longer a target. */
  private static History stranded() {
    return retargeted(new History().threeHalls().move("solo", "a1", "c1", 10, 0.05))
        .add(new Event.Receiving(50, "solo", "b3"));
  }

  private static History retargeted(History night) {
    return night.ask(30, Action.HALLS, 0, "a", "b").ask(31, Action.EVACUATE, 0);
  }

  @Test
  void aMemberFollowsADeadMateOnlyWhileFilesMayBeBelieved() {
    String words = "db began to move at 19";
    breaks("durable", words, widowed());
    breaks("durable", words, widowed().ask(40, Action.HALLS, 0, "a", "b"));
    breaks("durable", words, widowed().ask(49.9, Action.HALLS, 0, Event.Outcome.REFUSED, "a", "b"));
    assertThat(widowed().ask(49.9, Action.HALLS, 0, "a", "b").judge().findings().toString())
        .doesNotContain(words);
  }

  private static History widowed() {
    return retargeted(new History().threeHalls().move("db", "a2", "c1", 10, 0.05))
        .add(new Event.Deleted(2, "web", "a1"))
        .add(new Event.Receiving(50, "db", "b3"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"b1", "c1"})
  void aReturnAfterAChangeOfTargetsFetchesOnlyThoseThatLeft(String host) {
    History night =
        retargeted(new History().threeHalls().move("solo", "a1", host, 10, 0.05))
            .ask(40, Action.RETURN, 0)
            .add(new Event.Receiving(50, "solo", "a1"))
            .add(new Event.Receiving(50, "one", "a2"));
    breaks("durable", "one began to move", night);
    assertThat(night.judge().findings().toString()).doesNotContain("solo began");
  }

  @Test
  void soDoesAReturnFromSeveralHalls() {
    History night =
        retargeted(new History().threeHalls().move("solo", "a1", "b1", 10, 0.05))
            .ask(35, Action.HALLS, 0, "a", "b", "c")
            .ask(40, Action.RETURN, 0)
            .add(new Event.Receiving(50, "solo", "a1"))
            .add(new Event.Receiving(50, "one", "a2"));
    breaks("durable", "one began to move", night);
    assertThat(night.judge().findings().toString()).doesNotContain("solo began");
  }

  @Test
  void aGroupFollowsOnlyAMemberThatLeftADrainedHostColdForTheDrainsHall() {
    String words = "db began to move at 49";
    breaks("durable", words, leftCold(12, "b"));
    breaks("durable", words, leftCold(22, "c"));
    breaks(
        "durable",
        words,
        leftCold(22, "b")
            .add(new Event.Deleted(25, "web", "b3"))
            .add(new Event.Created(26, "web", "b1", 1 << 20, 1, 0))
            .add(new Event.Running(26, "web", "b1", 0, 0)));
    assertThat(leftCold(22, "b").judge().findings().toString()).doesNotContain(words);
  }

  /** Web stops at 20 s, and is booted in hall b. */
  private static History leftCold(double drainEndsS, String drainedTo) {
    return new History()
        .threeHalls()
        .ask(2, Action.CANCEL, 0)
        .ask(10, Action.DRAIN, 0, "patch", "a1")
        .ask(10, Action.DRAIN_TO, 0, "patch", drainedTo)
        .ask(drainEndsS, Action.END_DRAIN, 0, "patch")
        .add(new Event.Deleted(20, "web", "a1"))
        .add(new Event.Created(21, "web", "b3", 1 << 20, 1, 0))
        .add(new Event.Running(21, "web", "b3", 0, 0))
        .add(new Event.Receiving(50, "db", "b3"));
  }

  @Test
  void aGroupGoesOnBeforeTheStartOnlyWhileAMemberThatCrossedIsAwaited() {
    String words = "the start time had not come";
    assertThat(splitAgain(true, 50).judge().findings().toString()).doesNotContain(words);
    breaks("durable", words, splitAgain(true, 150));
    breaks("durable", words, splitAgain(false, 50));
  }

  /** Web dies at 20 s, and files then give db a mate that runs in hall b. */
  private static History splitAgain(boolean crossed, double copyS) {
    History night = new History().threeHalls();
    return (crossed ? night.move("web", "a1", "b1", 10, 0.05) : night)
        .add(new Event.Deleted(20, "web", crossed ? "b1" : "a1"))
        .ask(30, Action.START, 1000)
        .ask(40, Action.REGROUP, 0, "shop", "one")
        .add(new Event.Receiving(copyS, "db", "b3"));
  }

  @Test
  void aSplitGroupGoesOnOnlyWhileARebootedMatesDestinationIsUnheard() {
    String words = "db began to move";
    assertThat(rebootedInItsCommit(100, true).judge().findings().toString()).doesNotContain(words);
    breaks("durable", words, rebootedInItsCommit(20, true));
    breaks("durable", words, rebootedInItsCommit(100, false));
  }

  /** Web's destination fails in its switchover, and web is then booted again at its source. */
  private static History rebootedInItsCommit(double failedUntilS, boolean split) {
    History night = new History().threeHalls();
    return (split ? night.ask(2, Action.REGROUP, 0, "shop", "two") : night)
        .add(new Event.Receiving(5, "web", "b1"))
        .add(new Event.Stopped(10, "web", "a1", 0, 42))
        .fault(10.01, failedUntilS, Event.Scope.AGENTS, "b1")
        .add(new Event.Crashed(10.01, "web", "b1"))
        .add(new Event.Crashed(15, "web", "a1"))
        .add(new Event.Created(15.1, "web", "a1", 1 << 20, 1, 0))
        .add(new Event.Running(15.1, "web", "a1", 0, 0))
        .ask(30, Action.CANCEL, 0)
        .add(new Event.Receiving(50, "db", "b3"));
  }

  @Test
  void anAcceptedDrainWasNotReadWithFilesThatLackAllItsHosts() {
    History night =
        History.withGroupMoved()
            .threeHalls()
            .ask(22, Action.LEAVE_OUT, 0, "b3", "c1")
            .ask(23, Action.DRAIN, 0, "patch", "b3", "c1")
            .ask(25, Action.GIVE_BACK, 0, "patch", "c1")
            .move("solo", "a1", "b3", 40, 0.05);
    breaks("durable", "had its destination out", night);
    night.ask(23.005, Action.LEAVE_OUT, 0, "b3");
    assertThat(night.judge().findings().toString()).doesNotContain("had its destination out");
  }

  @Test
  void theEvacuationAsksForNoSecondMove() {
    History night =
        History.clean()
            .threeHalls()
            .add(new Event.Receiving(35, "solo", "b3"))
            .add(new Event.Stopped(40, "solo", "b1", 1, 7))
            .add(new Event.Running(40.1, "solo", "b3", 2, 7));
    breaks("durable", "solo switched over", night);
  }

  @Test
  void aMoveBackUndoesADrainsMove() {
    History night =
        drained()
            .add(new Event.Receiving(45, "one", "b2"))
            .add(new Event.Stopped(50, "one", "b3", 1, 7))
            .add(new Event.Running(50.1, "one", "b2", 2, 7));
    breaks("durable", "one switched over", night);
    holds(night.ask(44, Action.MOVE_BACK, 0, "one"));
    breaks("durable", "one switched over", night.ask(47, Action.CANCEL, 0, "one"));
  }

  /** Adds a move of a guest that has already made so many. */
  private static History again(
      History night, String vm, int made, String from, String to, double atS) {
    return night
        .add(new Event.Receiving(atS - 2, vm, to))
        .add(new Event.Stopped(atS, vm, from, made, 7))
        .add(new Event.Running(atS + 0.1, vm, to, made + 1, 7))
        .add(new Event.Destroyed(atS + 0.2, vm, from));
  }

  private static List<String> unasked(History night) {
    return requireNonNull(night.judge().findings().get("durable")).stream()
        .filter(one -> one.contains("one switched over"))
        .toList();
  }

  /** A second drain takes the guest on from b3 to hall c. */
  private static History drainedTwice() {
    return again(
        drained().ask(50, Action.DRAIN, 0, "next", "b3").ask(50, Action.DRAIN_TO, 0, "next", "c"),
        "one",
        1,
        "b3",
        "c1",
        60);
  }

  @Test
  void aMoveBackWaitsOnlyForADrainsMove() {
    History night =
        again(drainedTwice(), "one", 2, "c1", "b2", 70).ask(44, Action.MOVE_BACK, 0, "one");
    assertThat(night.failures()).doesNotContainEntry("durable", PromiseVerdict.BROKEN);

    night.without(event -> event instanceof Event.Request asked && asked.names().contains("next"));
    assertThat(unasked(night)).hasSize(2);
  }

  @Test
  void aMoveBackThatIsMetExcusesNoMoveToAnEarlierHall() {
    History night =
        drainedTwice()
            .ask(62, Action.DRAIN, 0, "last", "c1")
            .ask(62, Action.DRAIN_TO, 0, "last", "a");
    again(night, "one", 2, "c1", "a1", 70)
        .ask(72, Action.END_DRAIN, 0, "last")
        .ask(73, Action.MOVE_BACK, 0, "one");
    again(again(night, "one", 3, "a1", "c1", 80), "one", 4, "c1", "b2", 90);

    assertThat(unasked(night)).hasSize(1);
  }

  @Test
  void theEvacuationsOwnPauseHoldsNoOtherDrain() {
    holds(drained().ask(25, Action.PAUSE_DRAIN, 0, "evacuation"));
    breaks("durable", "web switched over", drained().ask(15, Action.PAUSE_DRAIN, 0, "evacuation"));
  }

  @Test
  void aDrainsMoveMayOutlastAChangeOfHalls() {
    History night =
        asked().move("one", "b1", "b3", 40, 0.25).ask(40.05, Action.HALLS, 0, "c", "a").racks(50);
    holds(night.read(40.1, "one", "b3", Standing.MOVING));
    breaks("durable", "status put one on b2", night.read(40.1, "one", "b2", Standing.MOVING));
  }

  @Test
  void aDrainsMoveKeepsItsVmsWindowWhichCountsFromTheDrainOnceTheNightIsOver() {
    holds(drained().rules("one", VmRules.NONE.withWindow(null, Moment.after(11))));
    breaks(
        "windows",
        "one switched over",
        drained().rules("one", VmRules.NONE.withWindow(null, Moment.after(9))));
  }

  @Test
  void aDrainKeepsItsEvacuationsClockWhenTheHallsChange() {
    assertThat(drainedInTheNextEvacuation(Moment.after(35), null).failures())
        .doesNotContainKey("windows");
    breaks("windows", "one switched over", drainedInTheNextEvacuation(Moment.after(40), null));
    breaks(
        "windows",
        "one switched over",
        drainedInTheNextEvacuation(Moment.after(20), Moment.after(30)));
  }

  @Test
  void aMoveBackKeepsTheWindowOfTheDrainThatItUndoes() {
    assertThat(movedBack(Action.MOVE_BACK, 55).failures()).doesNotContainKey("windows");
    breaks("windows", "one switched over", movedBack(Action.MOVE_BACK, 45));
    breaks("windows", "one switched over", movedBack(Action.MOVE, 55));
  }

  /** The guest returns 49 s after the first evacuation, and 22 after the second. */
  private static History movedBack(Action command, double closesS) {
    return drainedInTheNextEvacuation(Moment.after(35), Moment.after(closesS))
        .ask(42, Action.END_DRAIN, 0, "patch")
        .ask(43, command, 0, "one")
        .move("one", "b3", "b1", 50, 0.05);
  }

  /**
   * The guest stops 39 s after the first evacuation, 25 after the drain and 12 after the second.
   */
  private static History drainedInTheNextEvacuation(Moment opens, @Nullable Moment closes) {
    return night()
        .ask(15, Action.DRAIN, 0, "patch", "b1")
        .ask(27, Action.HALLS, 0, "a", "c")
        .ask(28, Action.EVACUATE, 0)
        .move("one", "b1", "b3", 40, 0.05)
        .rules("one", VmRules.NONE.withWindow(opens, closes));
  }

  @Test
  void aDrainIntoTheHallOutranksOnlyTheRequestsOfItsOwnGuests() {
    assertThat(returnedInADrainOf("c1").judge().findings().toString())
        .doesNotContain("solo was dropped");
    breaks("progress", "solo was dropped", returnedInADrainOf("b3"));
  }

  private static History returnedInADrainOf(String host) {
    return night()
        .ask(30, Action.DRAIN, 0, "patch", host)
        .ask(30, Action.DRAIN_TO, 0, "patch", "a")
        .move("solo", "c1", "a1", 40, 0.05)
        .read(50, "solo", "a1", Standing.UNREQUESTED);
  }

  @Test
  void noGuestGoesToAHostThatIsOut() {
    breaks(
        "durable",
        "a drain had its destination out",
        drained().ask(29, Action.DRAIN, 0, "other", "b3"));
  }

  @Test
  void aDrainThatEndedWhileTheFilesLackedAHostOfItsRackNeverHadIt() {
    holds(entered(true, true));
    breaks("durable", "a drain had its destination out", entered(true, false));
    breaks("durable", "a drain had its destination out", entered(false, true));
  }

  @Test
  void noDiskGoesToAStoreThatADrainHasTakenDown() {
    breaks("one-host", "a drain had taken down", copied(storeDrained()));
    holds(copied(storeDrained().ask(5, Action.END_DRAIN, 0, "patch")));
    holds(copied(hostDrained()));
  }

  @Test
  void noGuestGoesToAHostWhileAProgramWorksOnIt() {
    History night = drained().ask(25, Action.PROGRAM_STARTS, 0, "b3");
    breaks("durable", "a program was working", night);
    holds(night.ask(30, Action.PROGRAM_ENDED, 0, "b3"));
  }

  @Test
  void aForeignHostInAReadMakesNoLaterDrainDoubtful() {
    breaks("durable", "a drain had its destination out", repeatedWhileEmptying("c1"));
  }

  private static History repeatedWhileEmptying(String host) {
    return night()
        .ask(22, Action.DRAIN, 0, "patch", "b3")
        .ask(23, Action.GIVE_BACK, 0, "patch", "b3")
        .drain(24, "", host, "")
        .ask(25, Action.DRAIN, 0, "patch", "b3")
        .ask(30, Action.DRAIN, 0, "other", "b1")
        .move("one", "b1", "b3", 40, 0.05);
  }

  @Test
  void aMoveBackAfterADrainOutlastsAChangeOfHallsButNotACancel() {
    History night =
        drained()
            .ask(43, Action.END_DRAIN, 0, "patch")
            .ask(50, Action.HALLS, 0, "a", "c")
            .racks(55)
            .add(new Event.Receiving(60, "one", "b1"));
    breaks("durable", "never asked for", night);
    holds(night.ask(45, Action.MOVE_BACK, 0, "one"));
    breaks("durable", "never asked for", night.ask(47, Action.CANCEL, 0, "one"));
  }

  @Test
  void anUnansweredCancelMayComeAfterFilesThatGiveItsVmMates() {
    History night =
        new History()
            .ask(5, Action.CANCEL, 0, Event.Outcome.UNANSWERED, "solo")
            .ask(6, Action.HALLS, 0, "a", "b")
            .ask(6, Action.REGROUP, 0, "shop", "solo")
            .read(8, "web", "a1", Standing.UNREQUESTED);
    breaks("durable", "had lost the acknowledged request", night);
    night.add(
        new Event.Request(4.99, 6.1, Action.CANCEL, List.of("solo"), 0, Event.Outcome.UNANSWERED));
    assertThat(night.judge().findings().toString()).doesNotContain("had lost");
  }

  @Test
  void norACancelOfAllOrAMove() {
    breaks("durable", "never asked for", goingBackLater().ask(47, Action.CANCEL, 0));
    breaks("durable", "never asked for", goingBackLater().ask(47, Action.MOVE, 0, "one"));
  }

  private static History goingBackLater() {
    return drained()
        .ask(43, Action.END_DRAIN, 0, "patch")
        .ask(45, Action.MOVE_BACK, 0, "one")
        .ask(50, Action.HALLS, 0, "a", "c")
        .add(new Event.Receiving(60, "one", "b1"));
  }

  @Test
  void aCancelledMoveDoesNotOutlastTheEvacuationsEnd() {
    History night =
        History.withGroupMoved()
            .move("solo", "a1", "b1", 40, 0.05)
            .ask(22, Action.MOVE, 0, "solo")
            .ask(26, Action.EVACUATE, 0)
            .ask(28, Action.END_EVACUATION, 0);
    assertThat(night.failures()).doesNotContainKey("durable");
    breaks("durable", "solo switched over", night.ask(24, Action.CANCEL, 0, "solo"));
  }

  @Test
  void aDrainHasAHostThatFilesListAgainWhileItIsOpen() {
    breaks(
        "durable",
        "a drain had its destination out",
        entered(true, true).ask(26, Action.HALLS, 0, "a", "b", "c"));
    holds(entered(true, true).ask(28, Action.HALLS, 0, "a", "b", "c"));
  }

  @Test
  void aStoreThatAReturnLeavesItsPowerExcusesNoBlock() {
    History night =
        copied(hostDrained()).ask(30, Action.RETURN, 0).read(700, "solo", "b1", Standing.BLOCKED);
    breaks("progress", "solo could have moved", night);
  }

  @Test
  void eachLocalDiskNeedsItsOwnCopy() {
    History night = copied(hostDrained()).add(new Event.Attached(0, "solo", "vdb", "", 1));
    breaks("one-host", "without a whole copy", night);
    holds(night.add(new Event.Image(10.01, "solo", "vdb", "b1", "", 1, Event.ImageState.FLUSHED)));
  }

  @Test
  void theEvacuationsEndStopsItsOwnMovesAndNoMoveBack() {
    breaks(
        "durable",
        "cancelled or never asked for",
        History.clean().ask(5, Action.END_EVACUATION, 0));
    History back =
        History.clean()
            .ask(30, Action.MOVE_BACK, 0, "solo")
            .add(new Event.Receiving(40, "solo", "a1"));
    assertThat(back.ask(32, Action.END_EVACUATION, 0).failures()).doesNotContainKey("durable");
    breaks("durable", "cancelled or never asked for", back.ask(33, Action.CANCEL, 0));
  }

  @Test
  void suchAStoreExcusesABlockOnlyUntilItsDrainEnds() {
    holds(storeDrained().read(700, "solo", "a1", Standing.BLOCKED));
    for (History night :
        List.of(hostDrained(), storeDrained().ask(5, Action.END_DRAIN, 0, "patch"))) {
      breaks("progress", "could have moved", night.read(700, "solo", "a1", Standing.BLOCKED));
    }
  }

  @Test
  void aStoreIsDownUntilItsOwnRackIsGivenBack() {
    breaks("one-host", "a drain had taken down", copied(racksDrainedBut("b3")));
    holds(copied(racksDrainedBut("b2")));
    assertThat(blocked(racksDrainedBut("b3"))).noneMatch(one -> one.contains("solo"));
    assertThat(blocked(racksDrainedBut("b2")))
        .anyMatch(one -> one.contains("solo could have moved"));
  }

  @Test
  void aRollingDrainTakesAStoreDownIfItsFilesListNoMoreHostsThanItMayHaveOut() {
    breaks("one-host", "a drain had taken down", copied(rolledWithout("b3")));
    assertThat(blocked(rolledWithout("b3"))).noneMatch(one -> one.contains("solo"));
    assertThat(blocked(rolledWithout("c1"))).anyMatch(one -> one.contains("solo could have moved"));
    assertThat(blocked(rolledWithout("b3").ask(2.7, Action.HALLS, 0, "a", "b", "c")))
        .anyMatch(one -> one.contains("solo could have moved"));
  }

  @Test
  void aHostThatFilesInventCountsOnlyIfItIsTheDrainsOwn() {
    String words = "a drain had taken down";
    breaks("one-host", words, copied(rolledWithout("b3").ask(2.5, Action.INVENT, 0, "ghost")));
    breaks("one-host", words, copied(rolledWithout("b3").drain(3.2, "ghost", "b2", "")));
    History invented =
        rolledWithout("b3").ask(2.5, Action.INVENT, 0, "ghost").drain(3.2, "ghost", "b2", "");
    assertThat(blocked(invented)).anyMatch(one -> one.contains("solo could have moved"));
    assertThat(copied(invented).judge().findings().toString()).doesNotContain(words);
  }

  @Test
  void laterFilesTakeAStoreDownIfTheyLeaveItsRackNoMoreHostsThanMayBeOut() {
    assertThat(blocked(relisted())).noneMatch(one -> one.contains("solo"));
    breaks("one-host", "a drain had taken down", copied(relisted()));
    assertThat(blocked(relisted().ask(3.7, Action.INVENT, 0, "ghost")))
        .anyMatch(one -> one.contains("solo could have moved"));
  }

  /** The later files give the store's rack one host. */
  private static History relisted() {
    return rolledWithout("c1").ask(3.7, Action.HALLS, 0, "a", "b", "c");
  }

  private static History rolledWithout(String host) {
    return hostDrained()
        .threeHalls()
        .without(event -> event.atS() >= 2.9 && event.atS() < 4.1)
        .add(new Event.Deleted(2, "two", "b2"))
        .ask(2.5, Action.HALLS, 0, "a", "b", "c")
        .ask(2.5, Action.LEAVE_OUT, 0, host)
        .ask(3, Action.DRAIN, 1, "patch", "b2", "b3")
        .ask(3, Action.DRAIN_WHOLE, 0, "patch")
        .drain(3.5, "b3", "b2", "");
  }

  private static List<String> blocked(History night) {
    return night
        .read(700, "solo", "a1", Standing.BLOCKED)
        .judge()
        .findings()
        .getOrDefault("progress", List.of());
  }

  private static History racksDrainedBut(String givenBack) {
    return hostDrained()
        .threeHalls()
        .without(event -> event.atS() >= 2.9 && event.atS() < 4.1)
        .add(new Event.Deleted(2, "two", "b2"))
        .ask(3, Action.DRAIN, 0, "patch", "b2", "b3")
        .ask(3, Action.DRAIN_WHOLE, 0, "patch")
        .drain(3.5, "", "b2", "b3")
        .ask(4, Action.GIVE_BACK, 0, "patch", givenBack);
  }

  private static History hostDrained() {
    return new History()
        .move("web", "a1", "b1", 20, 0.05)
        .move("db", "a2", "b1", 20, 0.05)
        .drain(4, "", "", "b2")
        .stores(
            new Store("old", "a", List.of(), 0, "new"), new Store("new", "b", List.of("b2"), 0, ""))
        .ask(3, Action.DRAIN, 0, "patch", "b2");
  }

  private static History storeDrained() {
    return hostDrained().ask(3, Action.DRAIN_WHOLE, 0, "patch");
  }

  private static History copied(History night) {
    return night
        .move("solo", "a1", "b1", 10, 0.05)
        .add(new Event.Image(10.01, "solo", "", "b1", "new", 1, Event.ImageState.FLUSHED));
  }

  private static History entered(boolean unlisted, boolean ended) {
    History night = drained().ask(25, Action.DRAIN, 0, "rack", "b2", "b3");
    night = unlisted ? night.ask(23, Action.LEAVE_OUT, 0, "b3") : night;
    return ended ? night.ask(27, Action.GIVE_BACK, 0, "rack", "b2") : night;
  }

  @Test
  void anAcknowledgedDrainKeepsItsHosts() {
    breaks("durable", "had lost [b1]", drained().drain(50, "", "", ""));
    holds(drained().drain(50, "", "", "").ask(49, Action.GIVE_BACK, 0, "", "b1"));
  }

  @Test
  void aRollingDrainHasNoMoreHostsOutThanItMayWhateverItSays() {
    breaks("durable", "had [b2, b1] out", rolling().drain(43, "", "b2", "b1"));
    History next = rolling().move("two", "b2", "b3", 50, 0.05);
    breaks("durable", "had [b1, b2] out", next);
    holds(next.ask(44, Action.GIVE_BACK, 0, "patch", "b1"));
  }

  @Test
  void aHostThatIsCalledEmptyHoldsNoGuestAndGetsNoneUntilItIsBack() {
    breaks("safe-racks", "while it held one", drained().drain(39, "", "", "b1"));
    History refilled = rolling().move("two", "b2", "b1", 50, 0.05);
    breaks(
        "safe-racks",
        "before it was given back",
        refilled.ask(43, Action.GIVE_BACK, 0, "other", "b1"));
    holds(refilled.ask(44, Action.GIVE_BACK, 0, "patch", "b1"));
  }

  @Test
  void aDrainsGuestIsMovedOrRightlyBlocked() {
    breaks("progress", "was dropped", asked().read(700, "one", "b1", Standing.UNREQUESTED));
    breaks("progress", "nothing was sent", asked().read(700, "one", "b1", Standing.WAITING));
    History blocked =
        asked().read(700, "one", "b1", Standing.BLOCKED).ask(2, Action.CORDON, 0, "b2");
    breaks("progress", "could have moved", blocked);
    holds(blocked.ask(2, Action.CORDON, 0, "b3"));
    assertThat(blocked.judge().drains().getLast().blocked())
        .containsExactly(new Summary.Blocked("one", "it writes too fast"));
  }

  @Test
  void aDrainGoesOnWithItsHosts() {
    breaks(
        "progress",
        "may take out one of [b2]",
        rolling().ask(44, Action.GIVE_BACK, 0, "patch", "b1").drain(50, "b2", "", ""));
    History unsaid = asked().move("one", "b1", "b3", 40, 0.05).drain(180, "", "b1", "");
    holds(unsaid);
    breaks("progress", "does not call b1 empty", unsaid.drain(200, "", "b1", ""));
  }

  @Test
  void aGroupLandsInOneHall() {
    breaks(
        "affinity",
        "sent to both",
        new History()
            .threeHalls()
            .move("web", "a1", "b1", 20, 0.05)
            .move("db", "a2", "c1", 20, 0.05));
  }

  @Test
  void aGroupThatIsMovedBackBetweenTwoCrossingsHasOneGoal() {
    breaks("affinity", "sent to both", partedInTheTarget());
    breaks("affinity", "sent to both", partedInTheTarget().ask(25, Action.MOVE_BACK, 0, "db"));
    breaks("affinity", "sent to both", partedInTheTarget().ask(35, Action.MOVE_BACK, 0, "solo"));
    assertThat(partedInTheTarget().ask(35, Action.MOVE_BACK, 0, "db").judge().findings().toString())
        .doesNotContain("sent to both");
  }

  /**
   * The group is in hall b, from where web goes to hall c at 30 s, and db back to hall a at 40 s.
   */
  private static History partedInTheTarget() {
    return new History()
        .threeHalls()
        .move("web", "a1", "b1", 20, 0.05)
        .move("db", "a2", "b2", 20, 0.05)
        .move("web", "b1", "c1", 30, 0.05)
        .move("db", "b2", "a2", 40, 0.05);
  }

  @Test
  void everyLinkHasItsBudgetAndItsRoomInEachDirection() {
    holds(flowingBack(700).add(new Event.Flowing(2, "to-c", false, 0, 700 * History.MB)));
    breaks("budget", "to-c carried", flowingBack(710));
    breaks(
        "tenants",
        "to-c carried",
        flowingBack(600)
            .add(new Event.LinkLoad(5, "to-c", 1000 * History.MB, 700 * History.MB, 0)));
  }

  @Test
  void aMoveIsHeldToItsHostsPortsAndTheirRacksBudgets() {
    holds(
        night()
            .add(new Event.PortPeak(5, "b1", "", true, 1000 * History.MB))
            .add(new Event.PortPeak(5, "", "b/b1", false, 7000 * History.MB)));
    breaks(
        "budget",
        "b1 received",
        night().add(new Event.PortPeak(5, "b1", "", true, 1001 * History.MB)));
    breaks(
        "budget",
        "b/b1 sent",
        night().add(new Event.PortPeak(5, "", "b/b1", false, 7001 * History.MB)));
  }

  private static History flowingBack(double megabytesPerS) {
    return night().add(new Event.Flowing(2, "to-c", true, 0, megabytesPerS * History.MB));
  }
}
