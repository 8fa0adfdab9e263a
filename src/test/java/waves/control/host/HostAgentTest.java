package waves.control.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Assignments;
import waves.control.proto.Attempt;
import waves.control.proto.Grant;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Lane;
import waves.control.proto.Order;
import waves.control.proto.Outcome;
import waves.control.proto.Progress;
import waves.control.proto.Step;
import waves.control.proto.ToAgent;
import waves.control.proto.Welcome;

class HostAgentTest {
  private static final long NONCE = 77;
  private static final long INCARNATION = 2;
  private static final long ID = 5;
  private static final Holding OWN_PAUSED = Holding.own(GuestState.PAUSED);
  private static final Holding OWN_RUNNING = Holding.own(GuestState.RUNNING);
  private static final Holding OTHER_PAUSED = new Holding(GuestState.PAUSED, false);
  private static final Holding OTHER_RUNNING = new Holding(GuestState.RUNNING, false);
  private static final HypervisorAnswer UNANSWERED =
      new HypervisorAnswer(HypervisorAnswer.Kind.UNSURE, "no answer");
  private static final HypervisorAnswer REFUSED =
      new HypervisorAnswer(HypervisorAnswer.Kind.REFUSED, "no disk");

  private final Transcript did = new Transcript();
  private final HostAgent agent = new HostAgent("me", NONCE, Map.of(), false, did);
  private long grantSeq;

  private static Attempt attempt(boolean sending, long incarnation, Outcome outcome) {
    return Attempt.newBuilder()
        .setId(ID)
        .setVm("vm")
        .setSource(sending ? "me" : "other")
        .setDestination(sending ? "other" : "me")
        .setSourceIncarnation(incarnation)
        .setDestinationIncarnation(incarnation)
        .setOutcome(outcome)
        .build();
  }

  private void welcome(Attempt... left) {
    agent.start(0);
    Welcome.Builder welcome =
        Welcome.newBuilder()
            .setIncarnation(INCARNATION)
            .setNonce(NONCE)
            .addAllAttempts(List.of(left));
    agent.received("s", ToAgent.newBuilder().setWelcome(welcome).build(), 0);
  }

  @Test
  void anEarlierArrivalHasLandedOnlyIfTheLogHasItsGuestHere() {
    agent.start(0);
    var welcome =
        Welcome.newBuilder().setIncarnation(INCARNATION).setNonce(NONCE).addGuests("here");
    agent.received("s", ToAgent.newBuilder().setWelcome(welcome).build(), 0);
    assertThat(agent.hasLanded("here", 3)).isTrue();
    assertThat(agent.hasLanded("turned-back", 4)).isFalse();
  }

  private void tell(Assignments.Builder news, double nowS) {
    agent.received("s", ToAgent.newBuilder().setAssignments(news).build(), nowS);
  }

  private void tell(boolean sending, Outcome outcome, double nowS) {
    tell(Assignments.newBuilder().addAttempts(attempt(sending, INCARNATION, outcome)), nowS);
  }

  private void order(Order.Builder order, double askedAtS, double nowS) {
    Grant.Builder grant =
        Grant.newBuilder()
            .setTerm(1)
            .setSeq(++grantSeq)
            .setIncarnation(INCARNATION)
            .setAskedAtS(askedAtS)
            .setHeardAtS(askedAtS)
            .setLeaseS(1.5)
            .addOrders(order.setAttempt(ID).setCopy(true));
    agent.received("s", ToAgent.newBuilder().setGrant(grant).build(), nowS);
  }

  @ParameterizedTest
  @CsvSource({"4, 2, 6, true", "6, 1, 6, true", "6, 2, 4, true", "6, 2, 6, false"})
  void anAgentStartsOverIfItsLeaderKeepsKnowingLessThanAnEarlierOne(
      long term, long incarnation, long progress, boolean restored) {
    welcome();
    announce(5, INCARNATION, 6, 0);
    for (double nowS = 1; nowS < 11; nowS += 0.5) {
      announce(term, incarnation, progress, nowS);
    }
    assertThat(did.take()).isEmpty();
    announce(term, incarnation, progress, 11);
    assertThat(did.take().contains("start over")).isEqualTo(restored);
  }

  private void announce(long term, long incarnation, long progress, double nowS) {
    var grant = Grant.newBuilder().setTerm(term).setSeq(++grantSeq).setIncarnation(incarnation);
    agent.received("s", ToAgent.newBuilder().setGrant(grant.setProgress(progress)).build(), nowS);
  }

  @Test
  void aGuestThatStartsOrEndsIsListedAtOnceUnlessItIsAMovesOwn() {
    copying();
    agent.listed(List.of(), 1);
    agent.glanced(Set.of("vm"), 2);
    assertThat(did.listings).isEqualTo(1);
    agent.glanced(Set.of("other"), 2);
    assertThat(did.listings).isEqualTo(2);
    agent.glanced(Set.of("third"), 2);
    agent.listed(List.of(), 2);
    assertThat(did.listings).isEqualTo(3);
  }

  @Test
  void aGuestThatWasListedInMidStartIsListedAgainOnce() {
    welcome();
    Guest starting = Guest.newBuilder().setVm("other").setState(GuestState.PAUSED).build();
    agent.listed(List.of(starting), 1);
    for (int glance = 0; glance < 2; glance++) {
      agent.glanced(Set.of("other"), 2);
      assertThat(did.listings).isEqualTo(2);
      agent.listed(List.of(starting), 2);
    }
  }

  @Test
  void aNewLeaderIsToldAfreshThatAWaitingCopyHasNoLanes() {
    welcome();
    tell(true, Outcome.UNDECIDED, 0);
    grantWithoutCopy(1, Order.newBuilder().addLanes(Lane.newBuilder().setLink("link")), 0);
    grantWithoutCopy(1, Order.newBuilder(), 1);

    grantWithoutCopy(2, Order.newBuilder(), 2);

    assertThat(did.report.getAttempts(0).getProgress().getLanesList()).isEmpty();
    assertThat(did.report.getAttempts(0).getProgressTerm()).isEqualTo(2);
  }

  /** Also answers the poll that follows, if one does, with no lanes. */
  private void grantWithoutCopy(long term, Order.Builder order, double nowS) {
    Grant.Builder grant =
        Grant.newBuilder()
            .setTerm(term)
            .setSeq(++grantSeq)
            .setIncarnation(INCARNATION)
            .setAskedAtS(nowS)
            .setLeaseS(1.5)
            .addOrders(order.setAttempt(ID));
    int before = did.polls;
    agent.received("s", ToAgent.newBuilder().setGrant(grant).build(), nowS);
    agent.wake(nowS + 0.5);
    if (did.polls > before) {
      agent.progressed(ID, Progress.getDefaultInstance(), nowS + 0.5);
    }
    agent.wake(nowS + 0.6);
  }

  private void takeBack(double nowS) {
    Grant.Builder grant =
        Grant.newBuilder().setTerm(1).setSeq(++grantSeq).setIncarnation(INCARNATION);
    agent.received("s", ToAgent.newBuilder().setGrant(grant.addTakenBack(ID)).build(), nowS);
  }

  private void copying() {
    welcome();
    tell(true, Outcome.UNDECIDED, 0);
    order(Order.newBuilder(), 0, 0);
    agent.progressed(ID, Progress.newBuilder().setRound(2).build(), 1);
    assertThat(did.take()).containsExactly("send");
  }

  private void stopped() {
    copying();
    order(Order.newBuilder().setStopForS(0.25).setMayStandForS(0.25), 1, 1);
    assertThat(did.take()).containsExactly("stop");
  }

  private void committedHere() {
    welcome();
    tell(false, Outcome.UNDECIDED, 0);
    agent.prepared(ID, 0);
    tell(false, Outcome.COMMITTED, 1);
    assertThat(did.take()).containsExactly("receive", "inspect");
  }

  private Step step() {
    return did.report.getAttempts(0).getStep();
  }

  @Test
  void aSourceReportsHowLateItsHypervisorStoppedTheGuest() {
    stopped();
    agent.turned(ID, 1.0625);
    agent.confirmed(ID, 1.125);
    assertThat(did.report.getAttempts(0).getStoppedForS()).isEqualTo(0.125);
    assertThat(did.report.getAttempts(0).getStopLagS()).isEqualTo(0.0625);
  }

  @Test
  void theChecksBeforeAStopDoNotCountAgainstItsPause() {
    stopped();
    agent.turned(ID, 1.125);
    agent.confirmed(ID, 1.3125);
    assertThat(step()).as("a pause within its time").isEqualTo(Step.READY);
  }

  @Test
  void aGuestThatStoppedLateStandsNoLongerThanItsOrderAllows() {
    stopped();
    agent.turned(ID, 1.125);
    agent.wake(1.375);
    assertThat(step()).isEqualTo(Step.FAILED);
  }

  @Test
  void aSourceDatesItsResumeByItsHypervisor() {
    stopped();
    agent.turned(ID, 1);
    agent.failed(ID, "the stream broke", 1.125);
    agent.turned(ID, 1.25);
    agent.wake(5);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 5);
    agent.wake(6);
    assertThat(did.report.getAttempts(0).getStoppedForS()).isEqualTo(0.25);
  }

  @Test
  void aDestinationDatesItsResumeByItsHypervisor() {
    committedHere();
    agent.inspected(ID, OWN_PAUSED, 1);
    agent.turned(ID, 1.25);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 2);
    assertThat(did.report.getAttempts(0).getDoneForS()).isEqualTo(0.75);
  }

  @Test
  void anOrderThatIsOlderThanTheTimeThatItAllowsStopsNothing() {
    copying();
    agent.progressed(ID, Progress.getDefaultInstance(), 1);
    order(Order.newBuilder().setStopForS(0.17), 0.68, 1);
    assertThat(did.take()).isEmpty();
    order(Order.newBuilder().setStopForS(0.17), 0.9, 1);
    assertThat(did.take()).containsExactly("stop");
  }

  @Test
  void aDestinationWhoseHypervisorHangsGivesTheGuestBackAndNeverResumesIt() {
    committedHere();
    for (double nowS = 1.5; nowS <= 4; nowS += 0.5) {
      assertThat(step()).isEqualTo(Step.PREPARED);
      agent.wake(nowS);
    }
    takeBack(4);
    assertThat(step()).isEqualTo(Step.LOST);
    agent.inspected(ID, OWN_PAUSED, 5);
    agent.wake(6);
    assertThat(did.take()).isEmpty();
  }

  @Test
  void aHypervisorThatAnswersLateRunsAGuestThatNoSourceHasTakenBack() {
    committedHere();
    for (double nowS = 1.5; nowS <= 10; nowS += 0.5) {
      agent.wake(nowS);
    }
    agent.inspected(ID, Holding.UNKNOWN, 10);
    agent.wake(11);
    assertThat(did.report.getAttempts(0).getOffersBack()).isTrue();
    agent.inspected(ID, OWN_PAUSED, 11);
    takeBack(11);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 11);
    assertThat(step()).isEqualTo(Step.DONE);
  }

  @Test
  void aDestinationThatHasLostItsHypervisorWaitsForNoSource() {
    committedHere();
    agent.cutOff();
    agent.inspected(ID, Holding.UNKNOWN, 1);
    assertThat(step()).isEqualTo(Step.LOST);
  }

  @Test
  void aDestinationThatWasFrozenStillResumesTheGuest() {
    committedHere();
    agent.wake(60);
    agent.inspected(ID, OWN_PAUSED, 60);
    assertThat(did.take()).containsExactly("resume");
  }

  @Test
  void aStaleOrderStopsNothing() {
    copying();
    order(Order.newBuilder().setStopForS(0.25), 0.5, 1);
    agent.progressed(ID, Progress.newBuilder().setPeerSilentS(1).build(), 2);
    order(Order.newBuilder().setStopForS(0.25), 2, 2);
    assertThat(did.take()).isEmpty();
  }

  @Test
  void aSourceThatIsNotReadyInTimeResumesAloneAndIgnoresALateConfirmation() {
    stopped();
    agent.confirmed(ID, 1.3);
    assertThat(did.take()).containsExactly("cancel and resume");
    assertThat(step()).isEqualTo(Step.FAILED);
  }

  @Test
  void aSourceWhoseDeputyMayHaveResumedTheGuestIsNeverReady() {
    stopped();
    did.deputyResumed = true;
    agent.confirmed(ID, 1.1);
    assertThat(step()).isEqualTo(Step.FAILED);
  }

  @Test
  void aReadySourceKeepsItsCopyStoppedUntilTheGuestHasLanded() {
    stopped();
    agent.confirmed(ID, 1.1);
    agent.failed(ID, "the stream broke", 2);
    agent.wake(1_000);
    tell(true, Outcome.COMMITTED, 1_001);
    tell(true, Outcome.ABORTED, 1_002);
    agent.inspected(ID, OWN_PAUSED, 1_002);
    assertThat(did.take()).containsOnly("inspect");
    tell(true, Outcome.LANDED, 1_003);
    agent.inspected(ID, OWN_PAUSED, 1_003);
    assertThat(did.take()).containsExactly("destroy");
  }

  /** The guest's disks finish their copy between the order to stop and the stop. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aThrottleCountsUntilTheGuestReallyStops(boolean stopsAtLast) {
    orderAThrottledGuestToStop();
    for (int step = 1; step <= 40; step++) {
      order(Order.newBuilder(), 2 + step / 20.0, 2 + step / 20.0);
      agent.wake(2 + step / 20.0);
    }
    double untilOrderS = did.report.getAttempts(0).getThrottleS();
    if (stopsAtLast) {
      agent.turned(ID, 4);
    } else {
      agent.neverStopped(ID, 4);
    }
    agent.wake(4.3);
    agent.wake(4.4);

    assertThat(did.report.getAttempts(0).getThrottleS()).isCloseTo(untilOrderS + 1, within(0.05));
    assertThat(did.report.getAttempts(0).getThrottleMayBeShort()).isFalse();
  }

  @Test
  void aThrottleIsALowerBoundIfTheAgentsClockJumpsBeforeTheGuestStops() {
    orderAThrottledGuestToStop();
    agent.turned(ID, 3);
    agent.wake(3);
    agent.wake(3.1);

    assertThat(did.report.getAttempts(0).getThrottleS()).isCloseTo(0.5, within(0.05));
    assertThat(did.report.getAttempts(0).getThrottleMayBeShort()).isTrue();
  }

  /** It is throttled by half from 1 s, and is ordered to stop at 2 s. */
  private void orderAThrottledGuestToStop() {
    copying();
    order(Order.newBuilder().setThrottle(0.5), 1, 1);
    agent.progressed(ID, Progress.newBuilder().setRound(2).build(), 2);
    order(Order.newBuilder().setStopForS(5), 2, 2);
    assertThat(did.take()).contains("stop");
  }

  @Test
  void aThrottleEndsWithItsLease() {
    copying();
    order(Order.newBuilder().setThrottle(0.5), 1, 1);
    agent.wake(2.5);
    assertThat(did.take()).containsExactly("throttle 0.5", "throttle 0.0");
  }

  @Test
  void aThrottleThatStaysOverALoweredLimitIsReportedAndEndsTheCopy() {
    copying();
    for (double nowS = 1; nowS < 2.6; nowS += 0.5) {
      order(Order.newBuilder().setMaxThrottle(0.1), nowS, nowS);
      agent.progressed(ID, Progress.newBuilder().setRound(2).setThrottle(0.98).build(), nowS);
    }
    assertThat(did.report.getAttempts(0).getThrottle()).isEqualTo(0.98);
    assertThat(did.take()).isEmpty();
    agent.progressed(ID, Progress.newBuilder().setRound(2).setThrottle(0.98).build(), 3);
    assertThat(did.take()).containsExactly("cancel");
    agent.wake(4);
    assertThat(did.report.getAttempts(0).getHeldBack()).isTrue();
  }

  @Test
  void aThrottleThatStaysWithinTheLimitEndsNoCopy() {
    copying();
    for (int nowS = 1; nowS < 10; nowS++) {
      order(Order.newBuilder().setMaxThrottle(0.98), nowS, nowS);
      agent.progressed(ID, Progress.newBuilder().setRound(2).setThrottle(0.98).build(), nowS);
    }
    assertThat(did.take()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, 0, true", "true, 1e8, false", "false, 0, false"})
  void onlyAThrottledCopyThatWasGivenNoRateIsHeldBack(
      boolean throttled, double rate, boolean heldBack) {
    welcome();
    tell(true, Outcome.UNDECIDED, 0);
    Lane.Builder lane = Lane.newBuilder().setLink("link").setBytesPerS(rate);
    for (int nowS = 0; nowS < 5; nowS++) {
      order(Order.newBuilder().setExpectsThrottle(throttled).addLanes(lane), nowS, nowS);
    }
    agent.failed(ID, "it stood still", 4.5);
    agent.wake(5);
    assertThat(did.report.getAttempts(0).getHeldBack()).isEqualTo(heldBack);
  }

  @Test
  void aFinishedAttemptCannotBeBegunAgain() {
    copying();
    tell(true, Outcome.ABORTED, 2);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 2);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 2);
    tell(Assignments.newBuilder().addSettled(ID), 2);
    tell(true, Outcome.UNDECIDED, 3);
    order(Order.newBuilder(), 3, 3);
    assertThat(did.take()).containsExactly("cancel", "settle");
    assertThat(agent.idle()).isTrue();
  }

  @Test
  void aSourceHoldsAStoppedGuestFromReadyUntilTheOutcome() {
    stopped();
    assertThat(agent.holdsStoppedGuest()).as("it can still resume the guest alone").isFalse();
    agent.confirmed(ID, 1.1);
    agent.wake(100);
    assertThat(agent.holdsStoppedGuest()).isTrue();
    tell(true, Outcome.COMMITTED, 101);
    assertThat(agent.holdsStoppedGuest()).isFalse();
  }

  @Test
  void aDestinationHoldsAStoppedGuestFromItsConfirmationUntilTheOutcome() {
    welcome();
    tell(false, Outcome.UNDECIDED, 0);
    agent.prepared(ID, 0);
    assertThat(agent.holdsStoppedGuest()).isFalse();
    agent.arrived(ID, 0);
    agent.wake(100);
    assertThat(agent.holdsStoppedGuest()).isTrue();
    tell(false, Outcome.COMMITTED, 101);
    assertThat(agent.holdsStoppedGuest()).isFalse();
  }

  @Test
  void anOldAbortResumesNothing() {
    welcome();
    tell(Assignments.newBuilder().addAttempts(attempt(true, 1, Outcome.ABORTED)), 1);
    assertThat(did.take()).isEmpty();
  }

  @Test
  void theWelcomeHandsOverAnAbortedGuestToResume() {
    welcome(attempt(true, 1, Outcome.ABORTED));
    agent.inspected(ID, OWN_PAUSED, 0);
    assertThat(did.take()).containsExactly("inspect", "cancel and resume");
  }

  @Test
  void aDestinationThatGaveItsWordNeverResumes() {
    committedHere();
    agent.inspected(ID, Holding.UNKNOWN, 1);
    takeBack(1);
    assertThat(step()).isEqualTo(Step.LOST);
    agent.wake(100);
    tell(false, Outcome.REVERTED, 101);
    agent.inspected(ID, OWN_PAUSED, 101);
    assertThat(did.take()).containsExactly("inspect", "destroy");
  }

  @Test
  void aGuestLostAfterAResumeWasSentIsInDoubt() {
    committedHere();
    agent.inspected(ID, OWN_PAUSED, 1);
    agent.carriedOut(ID, UNANSWERED, 1);
    agent.wake(2);
    agent.inspected(ID, Holding.NOTHING, 2);
    assertThat(step()).isEqualTo(Step.IN_DOUBT);
  }

  @Test
  void aSuccessorCannotGiveItsPredecessorsWord() {
    welcome(attempt(false, 1, Outcome.COMMITTED));
    agent.inspected(ID, Holding.NOTHING, 0);
    assertThat(step()).isEqualTo(Step.IN_DOUBT);
  }

  @Test
  void anAbortSparesAGuestThatWasAlreadyThere() {
    welcome();
    tell(false, Outcome.UNDECIDED, 0);
    agent.failed(ID, "a guest of that name exists", 0);
    tell(false, Outcome.ABORTED, 1);
    agent.inspected(ID, OTHER_RUNNING, 1);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 1);
    assertThat(did.take()).containsExactly("receive", "inspect", "settle");
    assertThat(step()).isEqualTo(Step.DONE);
  }

  @Test
  void aLaterIncarnationEndsThisOne() {
    welcome();
    agent.received(
        "s", ToAgent.newBuilder().setGrant(Grant.newBuilder().setIncarnation(3)).build(), 1);
    assertThat(did.take()).containsExactly("superseded");
  }

  @ParameterizedTest
  @CsvSource({"DONE, true", "FOREIGN, false"})
  void aSourceRunsItsResumeProgramForAGuestThatItTakesBack(
      HypervisorAnswer.Kind resume, boolean runs) {
    did.hasProgram = true;
    stopped();
    agent.confirmed(ID, 1.01);
    tell(true, Outcome.REVERTED, 1.02);
    agent.carriedOut(ID, new HypervisorAnswer(resume, ""), 1.03);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 1.04);
    assertThat(step()).isEqualTo(Step.DONE);
    assertThat(did.take().contains("program")).isEqualTo(runs);
  }

  @Test
  void aSourceThatOwesItsRateIsReadyAtOnceAndDoneOnlyWhenItHasPaid() {
    stopped();
    did.owedUntilS = 1.03;
    agent.confirmed(ID, 1.01);
    assertThat(did.report.getAttempts(0).getStep()).isEqualTo(Step.READY);
    assertThat(did.report.getAttempts(0).getOwesRate()).isTrue();

    tell(true, Outcome.LANDED, 1.02);
    assertThat(did.take()).isEmpty();
    agent.wake(1.031);
    agent.inspected(ID, OWN_PAUSED, 1.031);
    assertThat(did.take()).containsExactly("inspect", "destroy");
    assertThat(did.report.getAttempts(0).getOwesRate()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "true, LANDED, RUNNING", "true, LANDED, PAUSED", "true, ABORTED, PAUSED",
        "true, REVERTED, PAUSED",
    "false, ABORTED, PAUSED", "false, ABORTED, INCOMING", "false, REVERTED, RUNNING",
        "false, REVERTED, PAUSED"
  })
  void anOldOutcomeLeavesANamesakeAlone(boolean sending, Outcome outcome, GuestState state) {
    welcome(attempt(sending, 1, outcome));
    agent.inspected(ID, new Holding(state, false), 0);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 0);
    assertThat(did.take()).containsExactly("inspect", "settle");
    assertThat(step()).isEqualTo(Step.DONE);
  }

  @ParameterizedTest
  @CsvSource({"true, LANDED", "false, REVERTED"})
  void aSecondCopyThatRunsIsPausedAndKept(boolean sending, Outcome outcome) {
    welcome(attempt(sending, 1, outcome));
    agent.inspected(ID, OWN_RUNNING, 0);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 0);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 0);
    assertThat(did.take()).containsExactly("inspect", "pause", "settle");
    assertThat(step()).isEqualTo(Step.DONE);
  }

  @Test
  void aCommitDoesNotResumeANamesake() {
    committedHere();
    agent.inspected(ID, OTHER_PAUSED, 1);
    assertThat(did.take()).isEmpty();
    assertThat(step()).isEqualTo(Step.IN_DOUBT);
  }

  @Test
  void aGuestInDoubtIsLookedForAndNeverResumed() {
    welcome(attempt(false, 1, Outcome.COMMITTED));
    agent.inspected(ID, Holding.NOTHING, 0);
    agent.wake(1);
    agent.inspected(ID, OWN_PAUSED, 1);
    agent.wake(2);
    agent.inspected(ID, OTHER_RUNNING, 2);
    assertThat(did.take()).containsExactly("inspect", "inspect", "inspect");
    assertThat(step()).isEqualTo(Step.DONE);
  }

  @Test
  void aRevertThatOvertakesALandingIsStillCarriedOut() {
    welcome(attempt(false, 1, Outcome.COMMITTED));
    agent.inspected(ID, OWN_RUNNING, 0);
    tell(false, Outcome.REVERTED, 1);
    agent.inspected(ID, OWN_RUNNING, 1);
    assertThat(did.take()).containsExactly("inspect", "inspect", "pause");
  }

  @Test
  void aRefusedResumeDropsTheCopyAndGivesTheGuestBack() {
    committedHere();
    agent.inspected(ID, OWN_PAUSED, 1);
    agent.carriedOut(ID, REFUSED, 1);
    takeBack(1);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 1);
    agent.wake(100);
    assertThat(did.take()).containsExactly("resume", "destroy");
    assertThat(step()).isEqualTo(Step.LOST);
    assertThat(did.report.getAttempts(0).getFailure()).contains("no disk");
  }

  @Test
  void aRefusalAfterAnUnansweredResumeProvesNothing() {
    committedHere();
    agent.inspected(ID, OWN_PAUSED, 1);
    agent.carriedOut(ID, UNANSWERED, 1);
    agent.wake(2);
    agent.inspected(ID, OWN_PAUSED, 2);
    agent.carriedOut(ID, REFUSED, 2);
    agent.wake(3);
    agent.inspected(ID, OWN_PAUSED, 3);
    assertThat(did.take()).containsExactly("resume", "inspect", "resume", "inspect");
    assertThat(step()).isEqualTo(Step.IN_DOUBT);
    assertThat(did.report.getAttempts(0).getTrouble()).contains("no disk");
  }

  @Test
  void aHypervisorThatDoesNotAnswerIsGivenAsTheCause() {
    welcome(attempt(false, 1, Outcome.COMMITTED));
    agent.inspected(ID, Holding.UNKNOWN, 0);
    agent.wake(1);
    assertThat(did.report.getAttempts(0).getTrouble()).contains("does not say what it holds");
  }

  @Test
  void aSlowResumeIsWaitedFor() {
    committedHere();
    agent.inspected(ID, OWN_PAUSED, 1);
    agent.carriedOut(ID, UNANSWERED, 36);
    agent.wake(37);
    agent.inspected(ID, Holding.own(GuestState.INCOMING), 37);
    assertThat(step()).isEqualTo(Step.PREPARED);
    agent.wake(38);
    agent.inspected(ID, OWN_PAUSED, 38);
    assertThat(did.take()).containsExactly("resume", "inspect", "inspect", "resume");
  }

  @Test
  void aSourceThatIsRefusedSaysWhyAndIsNotDone() {
    stopped();
    tell(true, Outcome.ABORTED, 1.1);
    agent.carriedOut(ID, REFUSED, 1.1);
    agent.wake(1.9);
    agent.wake(2);
    assertThat(did.take()).containsExactly("cancel and resume");
    assertThat(did.report.getAttempts(0).getTrouble()).isEqualTo("no disk");
    assertThat(did.report.getAttempts(0).getCopy()).isEqualTo(GuestState.PAUSED);
  }

  @Test
  void aReadySourcePausesACopyThatSomethingResumedAndStillWaitsForTheLog() {
    stopped();
    agent.confirmed(ID, 1.1);
    agent.wake(2);
    agent.inspected(ID, OWN_RUNNING, 2);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 2);
    assertThat(did.take()).containsExactly("inspect", "pause");
    assertThat(step()).isEqualTo(Step.FAILED);
  }

  @Test
  void theHypervisorHearsOfAnArrivalOnlyOnceTheLogHasIt() {
    committedHere();
    agent.inspected(ID, OWN_PAUSED, 1);
    agent.carriedOut(ID, HypervisorAnswer.DONE, 1);
    assertThat(did.take()).containsExactly("resume");
    tell(Assignments.newBuilder().addSettled(ID), 2);
    assertThat(did.take()).containsExactly("landed");
  }
}
