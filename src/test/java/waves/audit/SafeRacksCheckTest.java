package waves.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.audit.PromiseVerdict.BROKEN;
import static waves.audit.PromiseVerdict.HELD;
import static waves.audit.PromiseVerdict.UNKNOWN;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.site.Store;

/** In a clean night, solo leaves a1 at 10 s, and web and db leave a1 and a2 at 20 s. */
class SafeRacksCheckTest {
  @Test
  void aRackIsSafeOnlyOnceItsLastCopyIsDroppedStoppedOnesIncluded() {
    assertThat(verdict(History.clean().racks(21, "a1", "a2"))).isEqualTo(HELD);
    assertThat(verdict(History.clean().racks(20.02, "a2"))).isEqualTo(BROKEN);
    assertThat(History.clean().racks(15, "a1").racks(16, "a1").judge().findings())
        .containsEntry("safe-racks", List.of("at 14.000 s a1 was called safe, while a1 held web"));
  }

  @Test
  void aGuestMayEnterASafeRackOnlyForACommandThatCameAfterTheAnswer() {
    assertThat(verdict(entered().ask(31, Action.MOVE_BACK, 0, "solo"))).isEqualTo(HELD);
    assertThat(verdict(entered().ask(29, Action.MOVE_BACK, 0, "solo"))).isEqualTo(BROKEN);
    assertThat(verdict(entered().ask(31, Action.MOVE_BACK, 0, "web"))).isEqualTo(BROKEN);
    assertThat(verdict(entered().ask(41, Action.MOVE_BACK, 0, "solo"))).isEqualTo(BROKEN);
    assertThat(verdict(entered().ask(31, Action.MOVE_BACK, 0, Outcome.REFUSED, "solo")))
        .isEqualTo(BROKEN);
    assertThat(verdict(entered().ask(29, Action.MOVE_BACK, 0, Outcome.UNANSWERED, "solo")))
        .isEqualTo(HELD);
  }

  @Test
  void neitherAResumeNorAnotherEvacuationExcusesAQueuedMoveButAnUncordonDoes() {
    History queued = entered().ask(29, Action.MOVE_BACK, 0, "solo");
    queued.ask(31, Action.RESUME, 0).ask(32, Action.EVACUATE, 0).ask(33, Action.UNCORDON, 0, "a2");
    assertThat(verdict(queued)).isEqualTo(BROKEN);
    assertThat(verdict(queued.ask(34, Action.UNCORDON, 0, "a1"))).isEqualTo(HELD);
  }

  @Test
  void aGroupThatTurnsBackIntoASafeRackBreaksIt() {
    assertThat(verdict(entered())).isEqualTo(BROKEN);
  }

  @Test
  void aGuestThatWasAskedForExcusesNoneThatFollowsIt() {
    History night = History.clean().racks(30, "a1").ask(31, Action.MOVE_BACK, 0, "web");
    night.add(new Event.Receiving(35, "web", "a1"));
    assertThat(verdict(night)).isEqualTo(HELD);
    assertThat(verdict(night.add(new Event.Receiving(40, "solo", "a1")))).isEqualTo(BROKEN);
  }

  @Test
  void norDoesATenantsNewGuest() {
    for (double bootedS : List.of(25.0, 35.0)) {
      History night =
          entered()
              .add(new Event.Created(bootedS, "new", "a1", 1, 1, 0))
              .add(new Event.Running(bootedS, "new", "a1", 0, 0));
      assertThat(verdict(night)).isEqualTo(BROKEN);
    }
  }

  @Test
  void aGroupMayNotTurnBackThereThoughAnotherGuestHasComeSince() {
    History night = split().move("solo", "a1", "b1", 10, 0.05).racks(30, "a1");
    night.ask(31, Action.MOVE_BACK, 0, "solo").add(new Event.Receiving(40, "solo", "a1"));
    assertThat(verdict(night.add(new Event.Receiving(50, "web", "a1")))).isEqualTo(BROKEN);
  }

  @Test
  void aWholeGroupHasNothingToTurnBackFrom() {
    History night = entered().ask(31, Action.MOVE_BACK, 0, "solo");
    assertThat(verdict(night.add(new Event.Receiving(50, "web", "a1")))).isEqualTo(BROKEN);
  }

  @Test
  void aGuestThatDiedBeforeTheReadExcusesNoTurningBack() {
    History night = split().add(new Event.Crashed(25, "solo", "a1")).racks(30, "a1");
    assertThat(verdict(night)).isEqualTo(HELD);
    assertThat(verdict(night.add(new Event.Receiving(40, "web", "a1")))).isEqualTo(BROKEN);
  }

  @Test
  void norDoesOneOnAHostThatWasCalledOff() {
    History night = split().ask(25, Action.HOST_OFF, 0, "a1").racksOnWord(30, "a1");
    assertThat(verdict(night)).isEqualTo(HELD);
    assertThat(verdict(night.add(new Event.Receiving(40, "web", "a1")))).isEqualTo(BROKEN);
  }

  @Test
  void aSplitGroupMayTurnBackToWhereATenantBootedItsMemberAfterTheRead() {
    assertThat(verdict(turningBackToABoot())).isEqualTo(HELD);
    assertThat(verdict(turningBackToABoot().racks(30, "a1"))).isEqualTo(BROKEN);
  }

  /** Rack a1 is called safe at 11 s. Web is booted there, crosses, and sets out back at 40 s. */
  private static History turningBackToABoot() {
    return new History()
        .add(new Event.Deleted(2, "web", "a1"))
        .move("solo", "a1", "b1", 10, 0.05)
        .racks(11, "a1")
        .add(new Event.Created(12, "web", "a1", 1, 1, 0))
        .add(new Event.Running(12, "web", "a1", 0, 0))
        .move("web", "a1", "b1", 20, 0.05)
        .add(new Event.Receiving(40, "web", "a1"));
  }

  /** Only web crosses, at 20 s. */
  private static History split() {
    return new History().move("web", "a1", "b1", 20, 0.05);
  }

  @Test
  void aCopyThatCameAndWentBeforeASlowAnswerIsNotHeldAgainstIt() {
    for (double answeredS : List.of(44.0, 46.0)) {
      History night =
          History.clean()
              .add(new Event.Receiving(40, "solo", "a1"))
              .add(new Event.Destroyed(45, "solo", "a1"))
              .add(new Event.RacksRead(39, answeredS, "a", List.of("a1"), List.of()));
      assertThat(verdict(night)).isEqualTo(answeredS < 45 ? BROKEN : HELD);
    }
  }

  @Test
  void laterFilesExcuseNoGuestEvenOnAHostThatTheyAdded() {
    History night = entered().ask(20, Action.HALLS, 0, "a", "b").ask(31, Action.HALLS, 0, "a", "b");
    assertThat(verdict(night)).isEqualTo(BROKEN);
    assertThat(verdict(night.ask(20, Action.LEAVE_OUT, 0, "a1"))).isEqualTo(BROKEN);
  }

  @Test
  void aTenantsNewGuestMustBeNoticedByTheNextRead() {
    History night =
        History.clean()
            .add(new Event.Created(30, "new", "a1", 1, 1, 0))
            .add(new Event.Running(30, "new", "a1", 0, 0));
    assertThat(verdict(night.racks(25, "a1"))).isEqualTo(HELD);
    assertThat(verdict(night.racks(31, "a1"))).isEqualTo(BROKEN);
  }

  @Test
  void theOperatorsWordThatAHostIsOffCoversThatHostAlone() {
    History night = History.clean().ask(12, Action.HOST_OFF, 0, "a2");
    assertThat(verdict(night.racksOnWord(13, "a2"))).isEqualTo(HELD);
    assertThat(verdict(night.racksOnWord(13, "a1"))).isEqualTo(BROKEN);
  }

  @Test
  void theWordCoversNoLaterBoot() {
    assertThat(verdict(bootedUnderTheWord().racksOnWord(54, "a2"))).isEqualTo(BROKEN);
    assertThat(verdict(bootedUnderTheWord().racks(54, "a2"))).isEqualTo(BROKEN);
    assertThat(verdict(bootedUnderTheWord().racksOnWord(56, "a2"))).isEqualTo(BROKEN);
  }

  @Test
  void exceptBehindACutThatHasHiddenTheHostEverSince() {
    assertThat(verdict(bootedBehind("cut", 49, 60).racksOnWord(56, "a2"))).isEqualTo(HELD);
    assertThat(verdict(bootedBehind("cut", 49, 60).racks(56, "a2"))).isEqualTo(BROKEN);
    assertThat(verdict(bootedBehind("cut", 49, 55).racksOnWord(56, "a2"))).isEqualTo(BROKEN);
    assertThat(verdict(bootedBehind("cut", 50.5, 60).racksOnWord(56, "a2"))).isEqualTo(BROKEN);
    assertThat(verdict(bootedBehind("storm", 49, 60).racksOnWord(56, "a2"))).isEqualTo(BROKEN);
  }

  @Test
  void aCutFromTheLeaderAloneHidesAHostOnlyWhileThatSchedulerLeads() {
    assertThat(verdict(bootedBehind("leader-cut", 49, 60).racksOnWord(56, "a2"))).isEqualTo(HELD);
    assertThat(verdict(failedOverBehind("leader-cut").racksOnWord(56, "a2"))).isEqualTo(BROKEN);
    assertThat(verdict(failedOverBehind("partition").racksOnWord(56, "a2"))).isEqualTo(HELD);
  }

  @Test
  void aCutDoesNotExcuseAGuestThatTheClusterSentToAHostDeclaredOff() {
    History sent =
        bootedBehind("cut", 49, 60)
            .add(new Event.Receiving(52, "solo", "a2"))
            .racksOnWord(56, "a2");
    assertThat(verdict(sent)).isEqualTo(BROKEN);
  }

  private static History failedOverBehind(String fault) {
    return bootedBehind(fault, 49, 60).fault("kill", 51, 52, Event.Scope.SCHEDULERS, "scheduler-0");
  }

  private static History bootedBehind(String fault, double fromS, double toS) {
    return bootedUnderTheWord()
        .fault("power-cut", 30, 50, Event.Scope.HYPERVISORS, "a2")
        .fault(fault, fromS, toS, Event.Scope.NETWORK, "a2");
  }

  private static History bootedUnderTheWord() {
    return History.clean()
        .fault(30, 50, Event.Scope.HYPERVISORS, "a2")
        .ask(40, Action.HOST_OFF, 0, "a2")
        .add(new Event.Created(51, "new", "a2", 1, 1, 0))
        .add(new Event.Running(51, "new", "a2", 0, 0));
  }

  @Test
  void aRackIsNotSafeWhileItsStoreServesAnyDiskOfAGuest() {
    assertThat(verdict(withSecondDisk().racks(30, "a1"))).isEqualTo(BROKEN);
    assertThat(verdict(withSecondDisk().racks(30, "a2"))).isEqualTo(HELD);
    var copy = new Event.Image(10.01, "solo", "vdb", "b1", "new", 1, Event.ImageState.FLUSHED);
    assertThat(verdict(withSecondDisk().add(copy).racks(30, "a1"))).isEqualTo(HELD);
  }

  private static History withSecondDisk() {
    return History.clean()
        .without(Event.RacksRead.class::isInstance)
        .stores(
            new Store("new", "b", List.of(), 0, ""), new Store("old", "a", List.of("a1"), 0, "new"))
        .add(new Event.Attached(0, "solo", "vdb", "old", 1));
  }

  @Test
  void withNoReadItIsUnknown() {
    assertThat(verdict(History.clean().without(Event.RacksRead.class::isInstance)))
        .isEqualTo(UNKNOWN);
  }

  /** Rack a1 is called safe at 30 s, and starts to receive solo at 40 s. */
  private static History entered() {
    return History.clean().racks(30, "a1").add(new Event.Receiving(40, "solo", "a1"));
  }

  private static @Nullable PromiseVerdict verdict(History night) {
    return night.judge().promises().get("safe-racks");
  }
}
