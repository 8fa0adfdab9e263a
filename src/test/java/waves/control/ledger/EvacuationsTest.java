package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.proto.Reply.Result.ACCEPTED;
import static waves.control.proto.Reply.Result.REFUSED;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.EvacuationClock;
import waves.control.proto.Action;
import waves.control.proto.AllowStaging;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.Reply;
import waves.control.proto.SetSchedule;
import waves.control.proto.Usage;
import waves.site.Evacuation;
import waves.site.Site;
import waves.site.Vm;

/** The start, the deadline and the record of each evacuation. The site's is within an hour. */
class EvacuationsTest {
  private static final long MINUTE_MS = 60_000;
  private static final long HOUR_MS = 60 * MINUTE_MS;
  private static final Site LONERS =
      SITE.withVms(
          List.of(LedgerFixture.vm("one", "a1", "", ""), LedgerFixture.vm("two", "a2", "", "")));
  private static final Site WAY_BACK =
      new Site(
          SITE.links(),
          SITE.limits(),
          new Evacuation("new", "old", 3600.0, null),
          SITE.hosts(),
          LONERS.vms(),
          List.of());

  private final LedgerFixture f = LedgerFixture.surveyed(LONERS);
  private final Ledger ledger = f.ledger;

  private static Evacuate.Builder of(Site site) {
    return Evacuate.newBuilder().setInventory(Inventories.encode(site));
  }

  private Reply ask(Evacuate.Builder request) {
    return f.command(Command.newBuilder().setEvacuate(request));
  }

  private Reply schedule(SetSchedule.Builder change) {
    return f.command(Command.newBuilder().setSetSchedule(change));
  }

  private void land(String vm, String host) {
    String source = f.hostOf(vm);
    long attempt = f.admit(vm, host, false);
    f.commit(attempt);
    f.settle(attempt, host, source);
  }

  private void trial() {
    ask(of(LONERS).addHosts("a2"));
    land("two", "b2");
  }

  private void wholeNight() {
    ask(of(LONERS));
    land("one", "b1");
    land("two", "b2");
  }

  @Test
  void aStartAfterATrialHoldsTheHallAndTheDeadlineCountsFromIt() {
    trial();
    long start = f.nowMs() + 2 * HOUR_MS;
    assertThat(ask(of(LONERS).setStartEpochMs(start)).getMessage())
        .contains("nothing moves before");
    assertThat(ledger.controls().holds(start - 1)).isTrue();
    assertThat(ledger.controls().holds(start)).isFalse();
    assertThat(ledger.clock().deadlineEpochMs()).isEqualTo(start + HOUR_MS);
  }

  @Test
  void soDoesAStartWhileTheTrialIsUnderWay() {
    ask(of(LONERS).addHosts("a2"));
    long start = f.nowMs() + 3 * MINUTE_MS;
    ask(of(LONERS).setStartEpochMs(start));
    assertThat(ledger.clock().startEpochMs()).isEqualTo(start);
    assertThat(ledger.clock().deadlineEpochMs()).isEqualTo(start + HOUR_MS);
  }

  @Test
  void theNightAfterATrialHasAllItsTimeIfItIsGivenAStart() {
    trial();
    f.pass(50 * MINUTE_MS);
    long askedMs = ask(of(LONERS).setStartEpochMs(f.nowMs())).getEpochMs();
    assertThat(ledger.clock().deadlineEpochMs()).isEqualTo(askedMs + HOUR_MS);
  }

  @Test
  void orIfTheTrialsDeadlineHasPassed() {
    trial();
    f.pass(24 * HOUR_MS);
    long askedMs = ask(of(LONERS)).getEpochMs();
    assertThat(ledger.clock().deadlineEpochMs()).isEqualTo(askedMs + HOUR_MS);
  }

  @Test
  void aNightThatWasCalledOffBeginsAfreshOnlyOnceItsDeadlineHasPassed() {
    ask(of(LONERS));
    EvacuationClock first = ledger.clock();
    Cancel all = Cancel.newBuilder().setEverything(true).build();
    f.command(Command.newBuilder().setCancel(all));
    ask(of(LONERS));
    assertThat(ledger.clock()).isEqualTo(first);

    f.command(Command.newBuilder().setCancel(all));
    f.pass(24 * HOUR_MS);
    long askedMs = ask(of(LONERS)).getEpochMs();
    assertThat(ledger.clock().deadlineEpochMs()).isEqualTo(askedMs + HOUR_MS);
  }

  @Test
  void aRepeatKeepsTheClockAndIsRefusedAnotherStart() {
    long start = f.nowMs() + 3 * MINUTE_MS;
    ask(of(LONERS).setStartEpochMs(start));
    EvacuationClock first = ledger.clock();

    assertThat(ask(of(LONERS).setStartEpochMs(start)).getResult()).isEqualTo(ACCEPTED);
    Reply later = ask(of(LONERS.withStaging()).setStartEpochMs(start + MINUTE_MS));
    assertThat(later.getResult()).isEqualTo(REFUSED);
    assertThat(later.getMessage()).contains("waves schedule --start");
    assertThat(ledger.fleet().site().limits().allowStaging()).as("nothing changed").isFalse();
    f.pass(24 * HOUR_MS);
    assertThat(ask(of(LONERS).setStartEpochMs(start)).getResult()).isEqualTo(ACCEPTED);
    assertThat(ledger.clock()).isEqualTo(first);
  }

  @Test
  void nothingMovesBeforeAStartThatARepeatNamedAndWasNotRefused() {
    ask(of(LONERS));
    EvacuationClock first = ledger.clock();
    long start = f.nowMs() + 4_000;

    assertThat(ask(of(LONERS).setStartEpochMs(start)).getResult()).isEqualTo(ACCEPTED);
    assertThat(ledger.controls().holds(start - 1)).isTrue();
    assertThat(ask(of(LONERS).setStartEpochMs(start - 2_000)).getResult()).isEqualTo(ACCEPTED);
    assertThat(ledger.clock().startEpochMs()).isEqualTo(start);
    assertThat(ledger.clock().deadlineEpochMs()).isEqualTo(first.deadlineEpochMs());
    assertThat(ledger.clock().acknowledgedEpochMs()).isEqualTo(first.acknowledgedEpochMs());
  }

  @Test
  void aHallThatIsEmptiedHostByHostHasOneClock() {
    trial();
    EvacuationClock first = ledger.clock();
    ask(of(LONERS));
    assertThat(ledger.clock()).isEqualTo(first);
  }

  @Test
  void theDeadlineFollowsARescheduledStartOnlyBeforeTheNightBegins() {
    ask(of(LONERS).setStartEpochMs(f.nowMs() + MINUTE_MS));
    long start = f.nowMs() + 2 * HOUR_MS;
    schedule(SetSchedule.newBuilder().setStartEpochMs(start));
    assertThat(ledger.clock().deadlineEpochMs()).isEqualTo(start + HOUR_MS);

    f.pass(2 * HOUR_MS);
    schedule(SetSchedule.newBuilder().setStartEpochMs(start + 10 * MINUTE_MS));
    assertThat(ledger.clock().startEpochMs()).isEqualTo(start + 10 * MINUTE_MS);
    assertThat(ledger.clock().deadlineEpochMs()).isEqualTo(start + HOUR_MS);
  }

  @Test
  void aDeadlineThatWasGivenOutranksTheSites() {
    trial();
    long deadline = f.nowMs() + 9 * HOUR_MS;
    schedule(SetSchedule.newBuilder().setDeadlineEpochMs(deadline));
    ask(of(LONERS).setStartEpochMs(f.nowMs() + HOUR_MS));
    assertThat(ledger.clock().deadlineEpochMs()).isEqualTo(deadline);
  }

  @Test
  void aStartThatWasScheduledHoldsForTheWayBack() {
    wholeNight();
    f.pass(24 * HOUR_MS);
    long start = f.nowMs() + HOUR_MS;
    assertThat(schedule(SetSchedule.newBuilder().setStartEpochMs(start)).getResult())
        .isEqualTo(ACCEPTED);
    ask(of(WAY_BACK));
    assertThat(ledger.controls().holds(start - 1)).isTrue();
    assertThat(ledger.clock().deadlineEpochMs()).isEqualTo(start + HOUR_MS);
  }

  @Test
  void theWayBackHasARecordOfItsOwnAndTheFirstNightKeepsIts() {
    wholeNight();
    f.apply(Entry.newBuilder().setUsage(Usage.newBuilder().setEpochMs(f.nowMs())));
    var night = ledger.fleet().get("one").journey();
    f.pass(24 * HOUR_MS);
    long askedMs = ask(of(WAY_BACK)).getEpochMs();

    assertThat(ledger.clock().deadlineEpochMs()).isEqualTo(askedMs + HOUR_MS);
    assertThat(ledger.history().usage()).isEmpty();
    land("one", "a2");
    var back = ledger.fleet().get("one").journey();
    assertThat(List.of(back.getHome(), f.hostOf("one"))).containsExactly("b1", "a2");
    assertThat(back.getAttempts()).isEqualTo(1);
    assertThat(back.getStartedEpochMs()).isGreaterThan(askedMs);

    assertThat(ledger.settings().getEarlierEvacuations()).isEqualTo(1);
    Ledger first = Archive.open(ledger.archive().records().getFirst());
    assertThat(first.fleet().get("one").journey()).isEqualTo(night);
    assertThat(first.history().usage()).hasSize(1);
    assertThat(first.history().actions())
        .extracting(Action::getKind)
        .containsExactly("survey", "evacuate");
  }

  @Test
  void staleFilesDoNotMoveAVmThatMovedInAnEarlierEvacuation() {
    wholeNight();
    ask(of(WAY_BACK));
    List<Vm> stale = LONERS.vms().stream().map(vm -> vm.on("a1")).toList();
    ask(of(WAY_BACK.withVms(stale)));
    assertThat(f.hostOf("two")).isEqualTo("b2");
  }

  @Test
  void anIdDoesNotServeForOtherHallsOrAnotherOption() {
    Command.Builder night = Command.newBuilder().setId("night");
    f.command(night.setEvacuate(of(LONERS)));
    assertThat(f.command(night.setEvacuate(of(WAY_BACK))).getResult()).isEqualTo(REFUSED);
    assertThat(f.command(night.setEvacuate(of(LONERS).setStartEpochMs(HOUR_MS))).getResult())
        .isEqualTo(REFUSED);
  }

  @Test
  void stagingCannotBeTakenFromOneGroupWhileAllHaveIt() {
    ask(of(SITE.withStaging()));
    AllowStaging.Builder undo = AllowStaging.newBuilder().setGroup("db");
    assertThat(f.command(Command.newBuilder().setAllowStaging(undo)).getResult())
        .isEqualTo(REFUSED);
  }
}
