package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.HostDrainsTest.SITE;
import static waves.control.ledger.HostDrainsTest.surveyed;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.with;
import static waves.control.ledger.LedgerFixture.without;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Disks;
import waves.control.proto.Entry;
import waves.control.proto.Revert;
import waves.control.proto.Ruling;

/** A request or a listing comes while it is still open where a move leaves its guests. */
class LateOutcomesTest {
  private LedgerFixture log = surveyed(SITE);

  private void revert(long attempt, String destination) {
    long incarnation = log.ledger.agent(destination).getIncarnation();
    log.apply(
        Entry.newBuilder()
            .setRevert(Revert.newBuilder().setAttempt(attempt).setIncarnation(incarnation)));
  }

  private long commitForADrain(String destination) {
    log.give("drain { hosts: 'a1' to_halls: '%c' }".formatted(destination.charAt(0)));
    long attempt = log.admit("lone", destination, false);
    log.commit(attempt);
    log.give("steer_drain { name: 'a1' end: true }");
    return attempt;
  }

  @ParameterizedTest
  @CsvSource({"b1, evacuate {}", "c1, evacuate {}", "a3, evacuate { hosts: 'a1' }"})
  void aGuestThatFallsBackToAnEvacuatedHostLeavesIt(String destination, String night) {
    long attempt = commitForADrain(destination);
    log.give(night);
    revert(attempt, destination);

    assertThat(log.boundFor("lone")).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancel { vms: 'lone' }", "cancel { everything: true }"})
  void unlessItWasCancelledMeanwhile(String cancel) {
    long attempt = commitForADrain("b1");
    log.give("evacuate {}", cancel);
    revert(attempt, "b1");

    assertThat(log.boundFor("lone")).isEmpty();
  }

  @Test
  void soDoesAGroup() {
    log.give("drain { hosts: 'a1' to_halls: 'b' }");
    long first = log.admit("db1", "b1", false);
    long second = log.admit("db2", "b2", false);
    log.commit(first, second);
    log.give("steer_drain { name: 'a1' end: true }", "evacuate {}");
    revert(first, "b1");
    revert(second, "b2");

    assertThat(log.boundFor("db1")).isEqualTo(log.boundFor("db2")).containsExactly("b");
  }

  @Test
  void andAGuestThatARestoreShowsToHaveLandedOnOne() {
    log.give("drain { hosts: 'a1' }");
    long attempt = log.admit("lone", "a3", false);
    log.apply(Entry.newBuilder().setDisks(Disks.newBuilder().setBeginsEra(true)));
    log.give("evacuate { hosts: 'a3' }");
    log.apply(
        Entry.newBuilder()
            .setRuling(Ruling.newBuilder().setAttempt(attempt).setAtDestination(true)));

    assertThat(log.boundFor("lone")).containsExactly("b");
  }

  @Test
  void aMoveBackThatARestoreRenewsMayUseOnlyTheHostThatItsVmLeft() {
    log.give("evacuate { hosts: 'a1' }");
    long attempt = log.admit("lone", "b1", false);
    log.apply(Entry.newBuilder().setDisks(Disks.newBuilder().setBeginsEra(true)));
    assertAccepted(log.move("lone", true));
    log.apply(
        Entry.newBuilder()
            .setRuling(Ruling.newBuilder().setAttempt(attempt).setAtDestination(true)));

    assertThat(log.boundFor("lone")).containsExactly("a");
    assertThat(log.get("lone").vm().rules().emptiedHosts()).containsExactly("a2", "a3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReturnFetchesNoMemberWithoutItsMate(boolean mateCameLater) {
    log = surveyed(without(SITE, "lone", "spare", "db2"));
    log.give("evacuate {}");
    log.cross("db1", "b1", false);
    if (!mateCameLater) {
      assertAccepted(log.survey(with(log.ledger.fleet().site(), row("db2").on("b2"))));
    }
    log.give("evacuate { back: true }");
    assertAccepted(log.survey(with(log.ledger.fleet().site(), row("db2").on("b2"))));
    log.give("drain { hosts: 'b1' to_halls: 'c' }");
    long first = log.admit("db1", "c1", false);
    long second = log.admit("db2", "c2", false);
    log.commit(first, second);
    log.settle(first, "c1", "b1");
    assertThat(log.ledger.fleet().toCross("db", "a")).containsExactly("db1", "db2");

    log.settle(second, "c2", "b2");
    assertThat(List.of(log.boundFor("db1"), log.boundFor("db2"))).containsOnly(List.of("a"));
  }

  @Test
  void aStrayKeepsItsRoomWhileItsVmMovesBetweenOtherHosts() {
    log.give("move { vms: 'lone' }");
    log.admit("lone", "b2", false);
    log.list("b1", row("lone"));
    log.list("b2", row("lone"));

    assertThat(log.ledger.excessBytes()).containsOnlyKeys("b1");
  }

  @Test
  void theEndOfAnEvacuationDoesNotDenyAMoveThatItLeaves() {
    log.give("evacuate { hosts: 'a3' }", "move { vms: 'lone' }");

    assertThat(log.send("steer_drain { name: 'evacuation' end: true }").getMessage())
        .contains("none of the evacuation's was due");
    assertThat(log.boundFor("lone")).containsExactly("b");
  }
}
