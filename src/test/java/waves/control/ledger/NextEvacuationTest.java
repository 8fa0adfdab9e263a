package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.HostDrainsTest.INTO_TWO;
import static waves.control.ledger.HostDrainsTest.SITE;
import static waves.control.ledger.HostDrainsTest.surveyed;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.assertRefused;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.with;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.EvacuationClock;
import waves.control.proto.Command;
import waves.site.Evacuation;

/** What ends with an evacuation, and what the next one keeps. */
class NextEvacuationTest {
  private LedgerFixture log = surveyed(SITE);

  private void night() {
    log.give("exclude { vms: ['db1', 'spare'] excluded: true }", "evacuate {}");
    log.cross("lone", "b1", false);
  }

  @Test
  void aPauseAndAPreparationOutlastFilesThatAddAHall() {
    log.give("steer_drain { name: 'evacuation' pause: 'why' }", "set_preparing: true");

    assertThat(log.evacuate(INTO_TWO).getMessage()).contains("--resume evacuation");
    assertThat(log.boundFor("lone")).isEmpty();
    assertThat(log.ledger.transfers().isPreparing()).isTrue();
  }

  @Test
  void aGroupsLeaveToStageCoversOneEvacuation() {
    log.give("allow_staging { group: 'db' allowed: true }");
    night();
    assertThat(log.ledger.controls().stagingGroups()).containsExactly("db");

    log.give("evacuate { back: true }");
    assertThat(log.ledger.controls().stagingGroups()).isEmpty();
  }

  private void beginAReturnBesideALocalVm() {
    log = surveyed(with(SITE, LedgerFixture.vm("local", "b2", "", "")));
    night();
    log.give("evacuate { back: true }");
  }

  private void evacuateWithFiles() {
    assertAccepted(log.evacuate(log.ledger.fleet().site()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"afterwards", "meanwhile", "after a trial", "after a cancel"})
  void aHallThatIsEmptiedAfterAReturnHasAReturnOfItsOwn(String when) {
    beginAReturnBesideALocalVm();
    if (when.equals("after a cancel")) {
      log.give("cancel { vms: 'lone' }");
    }
    if (when.equals("meanwhile") || when.equals("after a cancel")) {
      evacuateWithFiles();
    }
    log.cross("lone", "a1", false);
    if (when.equals("after a trial")) {
      log.give("move { vms: 'local' }");
    } else {
      evacuateWithFiles();
    }
    log.cross("local", "a3", false);
    evacuateWithFiles();
    log.give("evacuate { back: true }");

    assertThat(requireNonNull(log.get("local").goal()).home()).isEqualTo("b2");
    assertThat(log.get("lone").due()).isFalse();
    assertThat(log.ledger.archive().records()).hasSize(when.equals("afterwards") ? 3 : 2);
  }

  @Test
  void withoutFilesTheCountersStayAsTheyWereAndThatReturnAsksForSome() {
    beginAReturnBesideALocalVm();
    log.cross("lone", "a1", false);
    log.give("evacuate {}");
    log.cross("local", "a3", false);
    assertRefused(log.send("evacuate { back: true }"), "files");
    assertThat(WayBack.outbound(log.ledger.fleet()).evacuation().from()).isEqualTo("a");

    evacuateWithFiles();
    log.give("evacuate { back: true }");
    assertThat(WayBack.outbound(log.ledger.fleet()).evacuation().from()).isEqualTo("b");
    assertThat(log.boundFor("local")).containsExactly("b");
  }

  @Test
  void butAnEvacuateThatMovesNoOtherVmLeavesTheReturnToBeRepeated() {
    night();
    log.give("evacuate { back: true }", "cancel { everything: true }", "evacuate {}");
    assertThat(requireNonNull(log.get("lone").goal()).home()).isEqualTo("a1");
    log.cross("lone", "a1", false);
    log.give("evacuate {}", "evacuate { back: true }");

    assertThat(log.ledger.fleet().hasWork()).isFalse();
    assertThat(log.ledger.archive().records()).hasSize(1);
  }

  @Test
  void theTimesThatAreSetForTheNextAreNotInTheRecordOfTheLast() {
    night();
    EvacuationClock own = log.ledger.clock();
    log.give(
        "set_schedule { start_epoch_ms: 9000000 }",
        "set_schedule { deadline_epoch_ms: 9900000 }",
        "move { vms: 'lone' back: true }",
        "cancel { vms: 'lone' }",
        "evacuate { back: true }");

    assertThat(Archive.open(log.ledger.archive().records().getFirst()).clock()).isEqualTo(own);
    assertThat(log.ledger.clock().startEpochMs()).isEqualTo(9_000_000);
    assertThat(log.ledger.clock().deadlineEpochMs()).isEqualTo(9_900_000);
  }

  @Test
  void unlessTheLastGoesOnUnderThem() {
    night();
    log.give("set_schedule { deadline_epoch_ms: 9900000 }", "exclude { vms: 'spare' }");
    log.cross("spare", "b1", false);
    log.give("evacuate { back: true }");

    assertThat(Archive.open(log.ledger.archive().records().getFirst()).clock().deadlineEpochMs())
        .isEqualTo(9_900_000);
  }

  @Test
  void aReturnFromSeveralHallsHasItsOwnRecordAndDeadline() {
    log = surveyed(SITE.withEvacuation(new Evacuation("a", List.of("b", "c"), null, 600_000L)));
    night();
    log.pass(1_000_000);
    log.give("evacuate { back: true }");

    assertThat(log.ledger.clock().deadlineEpochMs()).isGreaterThan(log.nowMs() + 500_000);
    Ledger night = Archive.open(log.ledger.archive().records().getFirst());
    assertThat(night.clock().deadlineEpochMs()).isEqualTo(600_000);
    assertThat(night.fleet().get("lone").journey().getSwitchedTo()).isEqualTo("b1");

    log.cross("lone", "a1", false);
    night();
    assertThat(log.ledger.archive().records()).hasSize(2);
  }

  @Test
  void anIdIsNotTakenForARepeatWithOtherFurtherHallsOrWithAnyway() {
    Command.Builder command =
        Command.newBuilder().setId("ticket").setSurvey(Inventories.encode(SITE));
    assertAccepted(log.command(command));
    assertRefused(log.command(command.setSurvey(Inventories.encode(INTO_TWO))), "was used");

    log.give("id: 'off' resolve_host_off: 'c1'");
    assertRefused(log.send("id: 'off' resolve_host_off: 'c1' anyway: true"), "was used");
  }

  @Test
  void itsPauseDoesNotHoldAGroupThatIsSeenInBothHalls() {
    log = surveyed(with(SITE, row("db1").on("b1")));
    log.give("evacuate {}", "steer_drain { name: 'evacuation' pause: 'why' }");
    assertThat(log.boundFor("db2")).isEmpty();
    log.list("b1", row("db1"));
    log.list("a2", row("db2"), row("spare"));

    log.cross("db2", "b2", false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEvacuateEndsAReturnFromSeveralHallsAndKeepsEveryHome(boolean afterATrial) {
    log = surveyed(INTO_TWO);
    night();
    log.give("evacuate { back: true }");
    if (afterATrial) {
      log.cross("lone", "a1", false);
      log.move("lone", false);
      log.cross("lone", "c1", false);
    }
    log.give("evacuate {}");
    assertThat(log.ledger.fleet().isReturning()).isFalse();
    assertThat(log.ledger.fleet().hasWork()).isFalse();

    log.give("evacuate { back: true }");
    assertThat(requireNonNull(log.get("lone").goal()).home()).isEqualTo("a1");
  }

  @Test
  void itsPauseHoldsAReturnFromSeveralHalls() {
    log = surveyed(INTO_TWO);
    night();
    log.give("evacuate { back: true }", "steer_drain { name: 'evacuation' pause: 'why' }");
    assertThat(log.boundFor("lone")).isEmpty();

    log.give("steer_drain { name: 'evacuation' resume: true }");
    log.cross("lone", "a1", false);
  }
}
