package waves.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.audit.History.MB;
import static waves.audit.PromiseVerdict.BROKEN;
import static waves.audit.PromiseVerdict.UNKNOWN;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Scope;
import waves.audit.evidence.Event.Standing;
import waves.site.Moment;
import waves.site.VmRules;

class AuditTest {
  private static void holds(History history) {
    assertThat(history.judge().findings()).isEmpty();
  }

  private static void breaks(String promise, History history) {
    assertThat(history.failures()).isEqualTo(Map.of(promise, BROKEN));
  }

  @Test
  void aCleanNightHasItsFigures() {
    Summary summary =
        History.clean()
            .flow(5, 20, 350)
            .add(new Event.Throttled(6, "solo", "a1", 0.5))
            .add(new Event.LinkLoad(10, "link", 1000 * MB, 0, 100 * MB))
            .add(new Event.LinkLoad(20, "link", 1000 * MB, 0, 0))
            .judge();
    assertThat(summary.allHeld()).isTrue();
    assertThat(summary.moved()).isEqualTo(3);
    assertThat(summary.timeS()).isEqualTo(19.05);
    assertThat(summary.floorS()).isEqualTo(4.29);
    assertThat(summary.bytesRatio()).isEqualTo(1.1);
    assertThat(summary.longestPauseMs()).isEqualTo(50);
    assertThat(summary.throttleS()).isEqualTo(2);
    assertThat(summary.chatterTb()).isEqualTo(0.001);
    assertThat(summary.peakMoves()).isEqualTo(2);
    assertThat(summary.peakBudgetShare()).isEqualTo(0.5);
    assertThat(summary.stagedGroups()).isZero();
  }

  @Test
  void aRecordCutShortOrMissingLeavesEveryVerdictUnknown() {
    assertThat(History.clean().judge(false).promises().values()).containsOnly(UNKNOWN);
    History absent = History.clean().add(new Event.Run(0, List.of("link-0"), 1, false, 0, 0, 0));
    assertThat(absent.judge().promises().values()).containsOnly(UNKNOWN);
  }

  @Nested
  class ByHand {
    @Test
    void aMembersDeathExcusesAForbiddenMoveOnlyUntilItCanBeKnown() {
      History night =
          new History()
              .move("solo", "a1", "b1", 10, 0.05)
              .move("web", "a1", "b1", 20, 0.05)
              .add(new Event.Deleted(21, "web", "b1"))
              .ask(22, Action.PAUSE, 0)
              .move("db", "a2", "b2", 40, 0.05);
      breaks("durable", night);
    }

    @Test
    void aGuestThatItsTenantDeletesIsNoBreachAndIsNotLeftBehind() {
      History night =
          History.withGroupMoved()
              .add(new Event.Deleted(5, "solo", "a1"))
              .read(30, "solo", "a1", Standing.UNREQUESTED);
      holds(night);
      assertThat(night.judge().blocked()).isEmpty();
    }

    @Test
    void aDeletedMemberDoesNotSplitItsGroup() {
      History night =
          new History()
              .ask(12, Action.GONE, 0, "db")
              .move("solo", "a1", "b1", 10, 0.05)
              .add(new Event.Deleted(5, "db", "a2"))
              .move("web", "a1", "b1", 20, 0.05)
              .read(900, "web", "b1", Standing.MOVED);
      holds(night);
      assertThat(night.judge().longestSplitS()).isZero();
    }

    @Test
    void aGroupThatCrossesWholeTwiceIsNotStaged() {
      History night = History.clean();
      night
          .add(new Event.Stopped(30, "web", "b1", 1, 42))
          .add(new Event.Running(30.1, "web", "a1", 2, 42));
      night
          .add(new Event.Stopped(30, "db", "b2", 1, 42))
          .add(new Event.Running(30.1, "db", "a2", 2, 42));
      night
          .add(new Event.Stopped(40, "web", "a1", 2, 42))
          .add(new Event.Running(40.1, "web", "b1", 3, 42));
      night
          .add(new Event.Stopped(40, "db", "a2", 2, 42))
          .add(new Event.Running(40.1, "db", "b2", 3, 42));
      assertThat(night.judge().stagedGroups()).isZero();
    }

    @Test
    void aGuestCreatedInTheNightIsDueLikeAnyOther() {
      History night =
          History.clean()
              .add(new Event.Created(5, "new", "a1", 1000, 1, 0))
              .add(new Event.Running(5, "new", "a1", 0, 0));
      assertThat(night.read(10, "new", "a1", Standing.UNREQUESTED).failures().values())
          .containsOnly(UNKNOWN);
      assertThat(night.read(60, "new", "a1", Standing.UNREQUESTED).failures())
          .containsEntry("progress", BROKEN);
    }

    @Test
    void emptyingOneHostAsksOnlyForItsGuestsAndTheirGroups() {
      History night =
          History.withGroupMoved()
              .without(event -> event instanceof Event.Request)
              .ask(1, Action.EVACUATE_HOSTS, 0, "a2")
              .read(30, "solo", "a1", Standing.UNREQUESTED);
      holds(night);
      assertThat(night.ask(2, Action.EVACUATE_HOSTS, 0, "a1").failures())
          .containsEntry("durable", BROKEN);
    }

    @Test
    void emptyingAHostAsksForAGuestThatIsBootedThereLaterOnlyFromThenOn() {
      History night =
          History.withGroupMoved()
              .without(event -> event instanceof Event.Request)
              .ask(1, Action.EVACUATE_HOSTS, 0, "a2")
              .read(30, "solo", "a1", Standing.UNREQUESTED)
              .add(new Event.Crashed(35, "solo", "a1"))
              .add(new Event.Created(40, "solo", "a2", 1, 1, 0))
              .add(new Event.Running(40, "solo", "a2", 0, 0));
      assertThat(night.failures()).doesNotContainKey("durable");
      assertThat(night.read(80, "solo", "a2", Standing.UNREQUESTED).failures())
          .containsEntry("durable", BROKEN);
    }

    @Test
    void theMatesOfSuchAGuestAreAskedForOnceItsBootCanBeKnown() {
      History night =
          new History()
              .without(event -> event instanceof Event.Request)
              .add(new Event.Crashed(0.5, "solo", "a1"))
              .add(new Event.Crashed(0.5, "web", "a1"))
              .add(new Event.Crashed(0.5, "db", "a2"))
              .add(new Event.Running(0.6, "db", "a1", 0, 0))
              .ask(10, Action.EVACUATE_HOSTS, 0, "a2")
              .add(new Event.Running(40, "web", "a2", 0, 0));
      assertThat(night.read(42.9, "db", "a1", Standing.UNREQUESTED).failures())
          .doesNotContainEntry("durable", BROKEN);
      assertThat(night.read(43.1, "db", "a1", Standing.UNREQUESTED).failures())
          .containsEntry("durable", BROKEN);
    }

    @Test
    void emptyingASilentHostMayAskForAGuestThatDiedThereBeforeTheHallsChanged() {
      assertThat(askedForByItsOldHost(100).failures()).doesNotContainValue(BROKEN);
      assertThat(askedForByItsOldHost(10).failures()).containsEntry("durable", BROKEN);
    }

    private History askedForByItsOldHost(double silentUntilS) {
      return new History()
          .fault(2, silentUntilS, Scope.HYPERVISORS, "a1")
          .add(new Event.Crashed(2, "solo", "a1"))
          .add(new Event.Crashed(2, "web", "a1"))
          .add(new Event.Deleted(2, "db", "a2"))
          .add(new Event.Created(3, "solo", "a2", 1, 1, 0))
          .add(new Event.Running(3, "solo", "a2", 0, 0))
          .ask(4, Action.CANCEL, 0)
          .ask(5, Action.HALLS, 0, "b", "a")
          .ask(6, Action.HALLS, 0, "a", "b")
          .ask(50, Action.EVACUATE_HOSTS, 0, "a1")
          .move("solo", "a2", "b1", 60, 0.05);
    }

    @Test
    void aMoveMayEndWhileAReturnIsOnItsWayAndNotAfterItsAnswer() {
      assertThat(returnAnsweredAt(31).failures()).doesNotContainEntry("durable", BROKEN);
      assertThat(returnAnsweredAt(29.5).failures()).containsEntry("durable", BROKEN);
    }

    private History returnAnsweredAt(double atS) {
      return History.withGroupMoved()
          .move("solo", "a1", "b1", 30, 0.05)
          .without(event -> event instanceof Event.StatusRead)
          .add(new Event.Request(29, atS, Action.RETURN, List.of(), 0, Outcome.ACKNOWLEDGED));
    }

    @Test
    void aMoveBeforeTheStartTimeIsCaught() {
      breaks("durable", History.clean().ask(2, Action.START, 1000));
    }

    @Test
    void aBudgetThatNoClientRecordedLeavesTheLinksUnknownAndNeverBroken() {
      History night = History.clean().flow(5, 5.9, 900);
      assertThat(night.failures()).containsEntry("budget", BROKEN);
      night.add(new Event.Unwitnessed(2, "budget link 8", List.of(Action.BUDGET)));
      assertThat(night.failures()).containsEntry("budget", UNKNOWN).doesNotContainKey("one-host");
    }
  }

  @Nested
  class OneHost {
    @Test
    void aSourceThatRunsAgainIsCaughtWhateverItsClockSays() {
      for (double atS : new double[] {10.01, 15}) {
        assertThat(History.clean().add(new Event.Running(atS, "solo", "a1", 1, 42)).failures())
            .containsEntry("one-host", BROKEN);
      }
    }

    @Test
    void aPausedGuestArrivesPausedUnlessItsOwnerResumesIt() {
      holds(soloMoves(true, 5, true));
      breaks("one-host", soloMoves(true, 0.05, false));
      breaks("one-host", soloMoves(false, 0.05, true));
      holds(soloMoves(true, 0.05, false).add(new Event.Resumed(3, "solo", "a1")));
      breaks("one-host", soloMoves(true, 5, false).add(new Event.Resumed(3, "solo", "a1")));
    }

    private static History soloMoves(boolean wasPaused, double stoppedS, boolean arrivesPaused) {
      return History.withGroupMoved()
          .move("solo", "a1", "b1", 10, stoppedS)
          .without(event -> event instanceof Event.Running run && run.vm().equals("solo"))
          .add(new Event.Running(0, "solo", "a1", 0, 0, wasPaused))
          .add(new Event.Running(10 + stoppedS, "solo", "b1", 1, 42, arrivesPaused));
    }

    @Test
    void aDestinationMustStartFromTheLastState() {
      breaks(
          "one-host",
          History.clean()
              .without(event -> event instanceof Event.Stopped stop && stop.vm().equals("solo"))
              .add(new Event.Stopped(10, "solo", "a1", 0, 43)));
    }

    @Test
    void aMoveWhoseMemoryDiffersIsLaidAtTheRightDoor() {
      holds(History.clean().add(new Event.Compared(11, "solo", "a1", 0, true)));
      History stale = History.clean().add(new Event.Compared(11, "solo", "a1", 2, true));
      breaks("one-host", stale);
      assertThat(stale.judge().findings().toString()).contains("the hypervisor of solo on a1 left");
      History changed = History.clean().add(new Event.Compared(11, "solo", "a1", 0, false));
      breaks("one-host", changed);
      assertThat(changed.judge().findings().toString()).contains("the agents changed the stream");
      History unread =
          History.clean().add(new Event.Compared(11, "solo", "a1", Event.UNCOUNTED, true));
      assertThat(unread.failures()).isEqualTo(Map.of("one-host", UNKNOWN));
    }

    @Test
    void aMissingStopIsABreachOnlyInWholeRecords() {
      History history = History.clean().without(event -> event instanceof Event.Stopped);
      assertThat(history.failures()).containsEntry("one-host", BROKEN);
      assertThat(history.judge(false).promises()).containsEntry("one-host", UNKNOWN);
    }

    @Test
    void aGuestMustNotBeLeftStoppedOrDestroyed() {
      breaks("one-host", History.clean().add(new Event.Stopped(15, "solo", "b1", 1, 7)));
      breaks("one-host", History.clean().add(new Event.Destroyed(15, "solo", "b1")));
      holds(History.clean().add(new Event.Crashed(15, "solo", "b1")));
    }

    @Test
    void onlyARecentFaultOnItsOwnWayExcusesALongPause() {
      breaks("one-host", pausedFor(0.31));
      breaks("one-host", pausedFor(2).fault(10, 11, Scope.AGENTS, "b2"));
      breaks("one-host", pausedFor(7).fault(10, 11, Scope.AGENTS, "b1"));
      holds(pausedFor(2).fault(10, 11, Scope.AGENTS, "b1"));
      holds(pausedFor(2).fault(10, 11, Scope.SCHEDULERS, "scheduler-0"));
      holds(pausedFor(2).ask(2, Action.MAX_DOWNTIME, 3, "solo"));
      breaks("one-host", pausedFor(0.2).ask(2, Action.MAX_DOWNTIME, 0.1, "solo"));
    }

    @Test
    void aFaultExcusesOnlyItsOwnLengthAndARecovery() {
      holds(pausedFor(9).fault(10, 14, Scope.AGENTS, "b1"));
      breaks("one-host", pausedFor(9).fault(17, 18, Scope.AGENTS, "b1"));
      breaks("one-host", pausedFor(2).fault(8, 9, Scope.AGENTS, "b1"));
    }

    @Test
    void othersPathsOneFollowerAndClocksExcuseNothing() {
      holds(pausedFor(2).fault(10, 11, Scope.NETWORK, "a1"));
      breaks("one-host", pausedFor(2).fault(10, 11, Scope.NETWORK, "a2", "b2"));
      breaks("one-host", pausedFor(2).fault("clock-jump", 10, 11, Scope.AGENTS, "a1"));
      History history = pausedFor(2).fault(10, 11, Scope.FOLLOWERS, "scheduler-1");
      breaks("one-host", history);
      holds(history.fault(10, 11, Scope.FOLLOWERS, "scheduler-2"));
    }

    @Test
    void itSaysHowItBrokeAndWhatFaultsExcuse() {
      Summary twice = History.clean().add(new Event.Running(15, "solo", "a1", 1, 42)).judge();
      assertThat(twice.oneHost().twoCopies()).isEqualTo(1);
      assertThat(twice.findings().get("one-host")).first().asString().startsWith("two copies: ");
      assertThat(History.clean().add(new Event.Destroyed(15, "solo", "b1")).judge().oneHost())
          .isEqualTo(new Summary.OneHost(0, 1, 0, 0, 0));
      assertThat(pausedFor(2).judge().oneHost()).isEqualTo(new Summary.OneHost(0, 0, 1, 0, 0));
      assertThat(pausedFor(2).fault(10, 11, Scope.AGENTS, "b1").judge().oneHost())
          .isEqualTo(new Summary.OneHost(0, 0, 0, 1, 2000));
    }

    private History pausedFor(double pauseS) {
      return History.withGroupMoved().move("solo", "a1", "b1", 10, pauseS);
    }
  }

  @Nested
  class Budget {
    @Test
    void aWindowMayStartAnywhere() {
      History bursts =
          History.clean()
              .add(new Event.Flowing(5.6, "link", true, 400 * MB, 0))
              .add(new Event.Flowing(6.5, "link", true, 400 * MB, 0));
      assertThat(bursts.failures()).isEqualTo(Map.of("budget", BROKEN, "tenants", BROKEN));
      holds(History.clean().flow(5, 15, 700));
      breaks("budget", History.clean().flow(5, 15, 701));
    }

    @Test
    void bytesThatMayOrMayNotShareAWindowLeaveItUnknown() {
      // Bursts so large also pass the room, wherever they fall.
      assertThat(arriving(1_100_000, 1_101_000).failures()).isEqualTo(Map.of("tenants", BROKEN));
      assertThat(arriving(900_000, 1_100_000).failures())
          .isEqualTo(Map.of("budget", UNKNOWN, "tenants", BROKEN));
      assertThat(arriving(900_000, 901_000).failures())
          .isEqualTo(Map.of("budget", BROKEN, "tenants", BROKEN));
    }

    @Test
    void aLoweredBudgetBindsOnceAcknowledged() {
      breaks("budget", lowered(Outcome.ACKNOWLEDGED).flow(2, 30, 600));
      holds(lowered(Outcome.ACKNOWLEDGED).flow(2, 7, 600));
      holds(lowered(Outcome.UNANSWERED).flow(2, 30, 600));
      holds(lowered(Outcome.REFUSED).flow(2, 30, 600));
    }

    @Test
    void aFailoverGivesALoweredBudgetNoMoreTime() {
      breaks(
          "budget",
          lowered(Outcome.ACKNOWLEDGED)
              .flow(2, 9, 600)
              .fault(5, 6, Scope.SCHEDULERS, "scheduler-0"));
    }

    @Test
    void whatALabSparesIsNoRoomForAnOverrun() {
      History spared =
          History.clean()
              .without(event -> event instanceof Event.Run)
              .add(new Event.Run(0, List.of("witness"), 1, false, 0, 0, 0.01));
      holds(spared.flow(5, 7, 693));
      breaks("budget", spared.flow(10, 12, 695));
    }

    private History lowered(Outcome outcome) {
      return History.clean().ask(5, Action.BUDGET, 300 * MB, outcome, "link");
    }

    private History arriving(int earliestUs, int latestUs) {
      long[] bytes = {400_000_000, 400_000_000};
      return History.clean()
          .add(
              new Event.Arrived(
                  5, "link", true, new int[] {0, earliestUs}, new int[] {1000, latestUs}, bytes));
    }
  }

  @Nested
  class Durable {
    @Test
    void statusMayNotLagOrLeadASwitchover() {
      breaks("durable", History.clean().read(10.5, "solo", "a1", Standing.MOVING));
      breaks("durable", History.clean().read(9, "solo", "b1", Standing.MOVED));
      holds(History.clean().read(10.02, "solo", "a1", Standing.MOVING));
      holds(History.clean().read(10.02, "solo", "b1", Standing.MOVED));
    }

    @Test
    void anAcknowledgedRequestStaysUnlessACancelMayHaveLanded() {
      breaks("durable", History.clean().read(3, "db", "a2", Standing.UNREQUESTED));
      holds(
          History.clean()
              .ask(2, Action.CANCEL, 0, Outcome.UNANSWERED, "web")
              .read(3, "db", "a2", Standing.UNREQUESTED));
    }

    @Test
    void steeringStaysInForce() {
      breaks("durable", History.clean().ask(2, Action.CANCEL, 0, "web"));
      breaks("durable", History.clean().ask(2, Action.PAUSE, 0));
      breaks("durable", History.clean().ask(2, Action.CORDON, 0, "b2"));
      holds(History.clean().ask(11, Action.PAUSE, 0).ask(14, Action.RESUME, 0));
    }

    @Test
    void aSwitchoverHasNoGraceAndOnlyItsOwnFaultsDelayAStart() {
      breaks("durable", History.clean().ask(19.9, Action.PAUSE, 0));
      History early = History.clean().ask(11, Action.PAUSE, 0).ask(19, Action.RESUME, 0);
      breaks("durable", early.fault(12, 14, Scope.AGENTS, "a1"));
      holds(early.fault(12, 14, Scope.SCHEDULERS, "scheduler-0"));
    }

    @Test
    void aGroupIsCrossingWhileAMemberWaitsForItsFailedDestination() {
      breaks("durable", webWaitsUntil(30));
      breaks("durable", webWaitsUntil(30).fault(10.01, 30, Scope.AGENTS, "b2"));
      holds(webWaitsUntil(30).fault(10.01, 30, Scope.AGENTS, "b1"));
    }

    @Test
    void aMateThatShouldNotHaveStoppedExcusesNoSwitchover() {
      History night =
          webWaitsUntil(30).fault(10.01, 30, Scope.AGENTS, "b1").ask(5, Action.PAUSE, 0);

      assertThat(night.judge().findings().toString()).contains("db switched over");
    }

    @Test
    void aGroupMayTurnRoundForAMemberWhoseDeathCannotBeKnownYet() {
      History night =
          new History()
              .move("solo", "a1", "b1", 8, 0.05)
              .add(new Event.Crashed(10, "web", "a1"))
              .add(new Event.Crashed(10, "db", "a2"))
              .fault(10, 100, Scope.HYPERVISORS, "a1")
              .add(new Event.Created(50, "db", "b2", 1_000_000_000, 1, 0))
              .add(new Event.Running(50, "db", "b2", 0, 0))
              .add(new Event.Receiving(60, "db", "a2"))
              .add(new Event.Destroyed(61, "db", "a2"))
              .read(110, "web", "a1", Standing.UNREQUESTED)
              .read(110, "db", "b2", Standing.MOVED);
      holds(night.fault(10, 100, Scope.AGENTS, "a2"));
      breaks("durable", night.ask(2, Action.CANCEL, 0, "db"));
    }

    @Test
    void aMemberThatIsBootedInPlaceOfItsStoppedCopyMayCountAsMoved() {
      assertThat(cancelledAfterABootOn("b1").failures()).doesNotContainEntry("durable", BROKEN);
      assertThat(cancelledAfterABootOn("b2").failures()).containsEntry("durable", BROKEN);
    }

    /** Web stops for b1, and both of its copies die. */
    private History cancelledAfterABootOn(String host) {
      return new History()
          .add(new Event.Receiving(5, "web", "b1"))
          .add(new Event.Stopped(10, "web", "a1", 0, 42))
          .add(new Event.Crashed(10.1, "web", "b1"))
          .add(new Event.Crashed(11, "web", "a1"))
          .add(new Event.Running(11, "web", host, 0, 0))
          .ask(20, Action.CANCEL, 0)
          .move("db", "a2", "b2", 40, 0.05);
    }

    /** It stops before a pause of the evacuation, and its mate switches over after that. */
    private History webWaitsUntil(double resumeS) {
      return new History()
          .move("solo", "a1", "b1", 8, 0.05)
          .ask(2, Action.ALLOW_STAGING, 1, "shop")
          .ask(2, Action.MAX_DOWNTIME, 60, "web")
          .move("web", "a1", "b1", 10, resumeS - 10)
          .ask(11, Action.PAUSE, 0)
          .move("db", "a2", "b2", 20, 0.05);
    }

    @Test
    void anExclusionOutlastsALaterEvacuation() {
      History night = History.clean().ask(2, Action.EXCLUDE, 0, "web").ask(3, Action.EVACUATE, 0);
      breaks("durable", night);
      holds(night.ask(4, Action.INCLUDE, 0, "db"));
    }

    @Test
    void aMoveBackMustBeAskedFor() {
      History night =
          History.clean()
              .add(new Event.Stopped(30, "solo", "b1", 1, 42))
              .add(new Event.Running(30.1, "solo", "a1", 2, 42))
              .ask(25, Action.CANCEL, 0, "solo")
              .read(31, "solo", "a1", Standing.UNREQUESTED);
      breaks("durable", night);
      holds(night.ask(26, Action.MOVE_BACK, 0, "solo"));
    }

    @Test
    void aCommandBindsTheMatesThatAVmHadThen() {
      holds(dbStays().ask(2, Action.REGROUP, 0, "", "db").ask(3, Action.CANCEL, 0, "db"));
      breaks(
          "durable", dbStays().ask(2, Action.CANCEL, 0, "db").ask(3, Action.REGROUP, 0, "", "db"));
    }

    @Test
    void filesMaySplitAGroupFromTheirSendingAndNoSooner() {
      holds(joinedInAPause(29.9));
      breaks("durable", joinedInAPause(30.1));
    }

    /**
     * Solo sets out at 30 s, in a pause. Files that put it in the moved group are answered at 31 s.
     */
    private History joinedInAPause(double sentS) {
      return History.withGroupMoved()
          .ask(25, Action.PAUSE, 0)
          .add(
              new Event.Request(
                  sentS, 31, Action.REGROUP, List.of("shop", "solo"), 0, Outcome.ACKNOWLEDGED))
          .move("solo", "a1", "b1", 35, 0.05);
    }

    @Test
    void aVmLosesItsRequestToNewMatesOnlyWhileItMayCountAsAcross() {
      assertThat(joinsACancelledGroup(60).failures()).doesNotContainEntry("durable", BROKEN);
      assertThat(joinsACancelledGroup(20).failures()).containsEntry("durable", BROKEN);
    }

    /** Solo has crossed, dies with its host, and is booted in the hall that it left. */
    private History joinsACancelledGroup(double silentUntilS) {
      return new History()
          .ask(2, Action.CANCEL, 0, "web")
          .move("solo", "a1", "b1", 10, 0.05)
          .fault(15, silentUntilS, Scope.HYPERVISORS, "b1")
          .add(new Event.Crashed(15, "solo", "b1"))
          .add(new Event.Running(16, "solo", "a1", 0, 0))
          .ask(50, Action.REGROUP, 0, "shop", "solo")
          .read(100, "solo", "a1", Standing.UNREQUESTED);
    }

    @Test
    void aCommandMayMissADeadMateOnlyIfFilesHadDroppedItsHost() {
      assertThat(excludedWhileDbIsDead("a2").failures()).doesNotContainEntry("durable", BROKEN);
      assertThat(excludedWhileDbIsDead("b2").failures()).containsEntry("durable", BROKEN);
    }

    private History excludedWhileDbIsDead(String leftOut) {
      return new History()
          .add(new Event.Crashed(2, "db", "a2"))
          .ask(3, Action.LEAVE_OUT, 0, leftOut)
          .ask(4, Action.EXCLUDE, 0, "web")
          .ask(5, Action.REGROUP, 0, "", "db")
          .add(new Event.Running(6, "db", "a1", 0, 0))
          .ask(7, Action.HALLS, 0, "b", "a")
          .ask(8, Action.HALLS, 0, "a", "b")
          .ask(9, Action.EVACUATE, 0)
          .move("db", "a1", "b1", 40, 0.05);
    }

    private History dbStays() {
      return new History()
          .move("solo", "a1", "b1", 10, 0.05)
          .move("web", "a1", "b1", 20, 0.05)
          .read(30, "db", "a2", Standing.UNREQUESTED);
    }

    @Test
    void withNoReadsItIsUnknown() {
      assertThat(History.clean().without(event -> event instanceof Event.StatusRead).failures())
          .isEqualTo(Map.of("durable", UNKNOWN));
    }
  }

  @Nested
  class Progress {
    @Test
    void aBlockedGuestMustReallyBeUnableToMove() {
      breaks("progress", left(30, Standing.BLOCKED).soloWrites(600 * MB));
      breaks("progress", left(30, Standing.BLOCKED).soloWrites(1100 * MB));
      holds(left(30, Standing.BLOCKED).soloWrites(1500 * MB));
      holds(left(30, Standing.BLOCKED).ask(2, Action.BUDGET, 0, "link"));
    }

    @Test
    void aWaitingGuestIsUnknownUntilTheClusterHasPlainlyStalled() {
      assertThat(left(30, Standing.WAITING).failures()).isEqualTo(Map.of("progress", UNKNOWN));
      breaks("progress", left(300, Standing.WAITING));
      breaks(
          "progress", left(300, Standing.WAITING).add(new Event.Flowing(290, "link", true, MB, 0)));
    }

    @Test
    void retriesWithoutEndAreNoProgress() {
      breaks("progress", retried(10));
      assertThat(retried(9).failures()).isEqualTo(Map.of("progress", UNKNOWN));
      assertThat(retried(10).fault(100, 900, Scope.AGENTS, "b1").failures())
          .isEqualTo(Map.of("progress", UNKNOWN));
    }

    private History retried(int times) {
      History history = left(150 * times + 100, Standing.MOVING).flow(30, 150 * times + 100, 500);
      for (int attempt = 1; attempt <= times; attempt++) {
        history.add(new Event.Receiving(150 * attempt, "solo", "b1"));
      }
      return history;
    }

    @Test
    void chatterBearsOutABlockOnlyIfTheMoveWouldCrowdTheLinks() {
      holds(blockedByChatter().chatter(100 * MB, 1400 * MB));
      breaks("progress", blockedByChatter().chatter(100 * MB, 1000 * MB));
      breaks("progress", blockedByChatter().chatter(1400 * MB, 0));
      breaks("progress", left(30, Standing.BLOCKED).chatter(100 * MB, 1400 * MB));
    }

    private History blockedByChatter() {
      return History.withGroupMoved()
          .add(new Event.StatusRead(30, 30.01, "solo", "a1", Standing.BLOCKED, "chatter is high"));
    }

    @Test
    void onlyACancelledRequestMayVanish() {
      assertThat(left(30, Standing.UNREQUESTED).failures()).containsEntry("progress", BROKEN);
      holds(left(30, Standing.UNREQUESTED).ask(2, Action.CANCEL, 0, "solo"));
    }

    @Test
    void aReadOfAnEarlierLifeSaysNothingOfTheNext() {
      assertThat(rebootedBehind().failures()).containsEntry("progress", UNKNOWN);
      assertThat(rebootedBehind().read(80, "solo", "a1", Standing.UNREQUESTED).failures())
          .containsEntry("progress", BROKEN);
      assertThat(rebootedBehind().ask(45, Action.HALLS, 0, "b", "a").failures())
          .doesNotContainKey("progress");
      assertThat(rebootedBehind().racks(79).ask(80, Action.HALLS, 0, "b", "a").failures())
          .containsEntry("progress", UNKNOWN);
    }

    /** Solo has moved, dies, and is booted at 40 s in the hall that it left. */
    private History rebootedBehind() {
      return History.clean()
          .add(new Event.Crashed(35, "solo", "b1"))
          .add(new Event.Created(40, "solo", "a1", 1, 1, 0))
          .add(new Event.Running(40, "solo", "a1", 0, 0));
    }

    private History left(double untilS, Standing standing) {
      return History.withGroupMoved().read(untilS, "solo", "a1", standing);
    }
  }

  @Nested
  class Affinity {
    @Test
    void aLongSplitIsExcusedOnlyByAFailedNodeOfTheGroup() {
      holds(splitFor(590));
      assertThat(splitFor(590).judge().stagedGroups()).isEqualTo(1);
      breaks("affinity", splitFor(610));
      breaks("affinity", splitFor(610).fault(30, 600, Scope.SCHEDULERS, "scheduler-0"));
      holds(splitFor(610).fault(30, 600, Scope.AGENTS, "a2"));
    }

    @Test
    void aFailedNodeExcusesOnlyItsOwnTime() {
      breaks("affinity", splitFor(610).fault(30, 31, Scope.AGENTS, "a2"));
      breaks("affinity", splitFor(610).fault(30, 600, Scope.AGENTS, "a1"));
      breaks("affinity", splitFor(610).add(new Event.Crashed(700, "web", "b1")));
    }

    @Test
    void aSplitIsFollowedIntoTheNextEvacuation() {
      History night =
          History.clean()
              .add(new Event.Deleted(30, "db", "b2"))
              .add(new Event.Created(31, "db", "a2", 1, 1, 0))
              .add(new Event.Running(31, "db", "a2", 0, 0))
              .ask(33, Action.HALLS, 0, "b", "a")
              .read(2000, "db", "a2", Standing.UNREQUESTED);
      assertThat(night.failures()).doesNotContainKey("affinity");
      assertThat(night.ask(34, Action.EVACUATE, 0).failures()).containsEntry("affinity", BROKEN);
    }

    private History splitFor(double splitS) {
      return new History()
          .move("solo", "a1", "b1", 10, 0.05)
          .move("web", "a1", "b1", 20, 0.05)
          .move("db", "a2", "b2", 20 + splitS, 0.05);
    }
  }

  @Nested
  class Placement {
    @Test
    void onlyAGuestThatWasReallyShutOffMayBeSentToAHostWithoutMemoryForIt() {
      History night =
          History.withGroupMoved()
              .soloMemory(3_500_000_000L)
              .move("solo", "a1", "b1", 40, 0.05)
              .without(new Event.Receiving(35, "solo", "b1")::equals)
              .add(new Event.Receiving(35, "solo", "b1", true));
      breaks("placement", night);
      night.add(new Event.ShutOff(0.5, "solo", "a1"));
      assertThat(night.failures()).doesNotContainKey("placement");
    }

    @Test
    void needsKeepAVmOffAHostOnWhichItWasOnlyOnceBooted() {
      breaks("placement", bootedOnB1AndMovedTo("b1"));
      breaks("placement", bootedOnB1AndMovedTo("b2"));
    }

    private History bootedOnB1AndMovedTo(String host) {
      return History.withGroupMoved()
          .rules("solo", VmRules.NONE.withPlacement(List.of("gpu"), false, ""))
          .add(new Event.Crashed(2, "solo", "a1"))
          .add(new Event.Running(3, "solo", "b1", 0, 0))
          .add(new Event.Crashed(4, "solo", "b1"))
          .add(new Event.Running(5, "solo", "a1", 0, 0))
          .move("solo", "a1", host, 40, 0.05);
    }
  }

  @Nested
  class Windows {
    @Test
    void onlyAMemberOfASplitGroupMayCrossAfterItsWindow() {
      holds(heldUp().rules("db", closingAt(30)));
      breaks("windows", heldUp().rules("db", closingAt(15)));
      breaks("windows", heldUp().rules("solo", closingAt(5)));
      breaks("windows", History.clean().rules("db", closingAt(15)));
    }

    @Test
    void noSplitLetsAMemberCrossBeforeItsWindow() {
      History night = staged().rules("db", VmRules.NONE.withWindow(Moment.after(100), null));
      assertThat(night.judge().findings().get("windows")).anyMatch(one -> one.startsWith("db "));
    }

    @Test
    void aClosedWindowBearsOutTheBlockOfAWholeGroupButNotOfASplitOne() {
      History night =
          new History()
              .move("solo", "a1", "b1", 10, 0.05)
              .rules("db", closingAt(30))
              .read(100, "db", "a2", Standing.BLOCKED)
              .read(100, "web", "a1", Standing.BLOCKED);
      holds(night);
      night.without(event -> event instanceof Event.StatusRead read && read.vm().equals("web"));
      assertThat(night.move("web", "a1", "b1", 20, 0.05).failures())
          .containsEntry("progress", BROKEN);
    }

    @Test
    void aStagedGroupThatSetsOutTooLateHasNoExcuse() {
      breaks("windows", staged().rules("db", closingAt(30)));
      breaks("windows", staged().rules("db", closingAt(30)).fault(2, 3, Scope.AGENTS, "a2"));
      holds(
          staged()
              .rules("db", closingAt(30))
              .add(new Event.LinkLoad(25, "link", 1000 * MB, 900 * MB, 0)));
    }

    private History heldUp() {
      return staged().fault(25, 50, Scope.AGENTS, "a2");
    }

    private VmRules closingAt(double afterS) {
      return VmRules.NONE.withWindow(null, Moment.after(afterS));
    }

    private History staged() {
      return new History()
          .move("solo", "a1", "b1", 10, 0.05)
          .move("web", "a1", "b1", 20, 0.05)
          .move("db", "a2", "b2", 60, 0.05);
    }
  }

  @Nested
  class Tenants {
    @Test
    void migrationMakesWayInThreeSecondsOrTenAcrossAFailover() {
      holds(surge().flow(2, 7.9, 600));
      breaks("tenants", surge().flow(2, 9, 600));
      holds(surge().flow(2, 14.9, 600).fault(5, 6, Scope.SCHEDULERS, "scheduler-0"));
      breaks("tenants", surge().flow(2, 17, 600).fault(5, 6, Scope.SCHEDULERS, "scheduler-0"));
      assertThat(surge().flow(2, 8, 600).judge().crowdedGb()).isEqualTo(0.9);
    }

    @Test
    void peaksThatComeBackWithinTwoSecondsAreNoSurprise() {
      breaks("tenants", peaks(1).flow(2, 19, 600));
      holds(peaks(1).flow(2, 7.5, 600).flow(7.6, 19, 300));
      holds(peaks(3).flow(2, 19, 600));
      assertThat(peaks(1).flow(5, 15, 600).judge().crowdedGb()).isEqualTo(1.5);
    }

    /** From 5 s on, tenants leave 300 MB/s for half a second in each period. */
    private History peaks(double everyS) {
      History history = History.clean();
      for (double atS = 5; atS < 19; atS += everyS) {
        history.add(new Event.LinkLoad(atS, "link", 1000 * MB, 700 * MB, 0));
        history.add(new Event.LinkLoad(atS + 0.5, "link", 1000 * MB, 0, 0));
      }
      return history;
    }

    @Test
    void noThrottlePassesItsLimit() {
      breaks("tenants", History.clean().add(new Event.Throttled(6, "solo", "a1", 0.51)));
      holds(
          History.clean()
              .ask(2, Action.MAX_THROTTLE, 0.9, "solo")
              .add(new Event.Throttled(6, "solo", "a1", 0.9)));
    }

    @Test
    void noFaultKeepsAThrottleAboveALoweredLimit() {
      History night =
          History.clean()
              .add(new Event.Throttled(5, "solo", "a1", 0.5))
              .ask(6, Action.MAX_THROTTLE, 0.1, "solo");
      breaks("tenants", night.fault(6, 9, Scope.SCHEDULERS, "scheduler-0"));
    }

    @Test
    void onlyAFaultOfTheLeaderGivesTenSeconds() {
      breaks("tenants", surge().flow(2, 12, 600).fault(5, 6, Scope.FOLLOWERS, "scheduler-1"));
      breaks("tenants", surge().flow(2, 12, 600).fault(5, 6, Scope.NETWORK, "a1"));
    }

    private History surge() {
      return History.clean().add(new Event.LinkLoad(5, "link", 1000 * MB, 700 * MB, 0));
    }
  }
}
