package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.GIB;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.vm;
import static waves.control.ledger.LedgerFixture.with;
import static waves.control.ledger.LedgerFixture.without;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Command;
import waves.control.proto.Disks;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Proof;
import waves.control.proto.Reconcile;
import waves.control.proto.SetVmLimits;
import waves.site.Vm;

/** A VM that is not seen to run keeps its group, its rules and its room, until that is ended. */
class AbsenceTest {
  private final LedgerFixture log = new LedgerFixture();

  private void after(Duration span) {
    log.pass(span.toMillis());
    log.apply(Entry.newBuilder().setProof(Proof.getDefaultInstance()));
  }

  private void stopDb2() {
    log.list("a2", row("db2"), row("spare"));
    log.list("a2", row("spare"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupWaitsForAMemberThatMayBeRebooting(boolean staged) {
    log.evacuate(Evacuate.newBuilder().setAllowStaging(true));
    stopDb2();
    after(Duration.ofSeconds(100));
    assertThat(log.admit("db1", "b1", staged)).isZero();
    assertThat(log.ledger.backlog(0).get().goals()).containsOnlyKeys("lone", "spare");
    log.list("a2", row("db2"), row("spare"));
    assertThat(log.admit("db1", "b1", staged)).isPositive();
  }

  @Test
  void itsCopiesEndWhenAMemberStops() {
    long attempt = log.admit("db1", "b1", false);
    stopDb2();
    log.commit(attempt);
    assertThat(log.outcome(attempt)).isEqualTo(Outcome.ABORTED);
    assertThat(log.get("db1").journey().getLastFailure()).contains("db2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"time", "gone", "off"})
  void itGoesOnceTheTimeIsUpOrOnTheOperatorsWord(String end) {
    stopDb2();
    switch (end) {
      case "time" -> after(Duration.ofMinutes(2));
      case "gone" -> assertAccepted(log.resolveGone("db2"));
      default -> assertAccepted(log.command(Command.newBuilder().setResolveHostOff("a2")));
    }
    log.cross("db1", "b1", false);
  }

  @Test
  void aMemberThatStoppedWhereItsGroupIsBoundHoldsNobody() {
    log.survey(with(SITE, row("db2").on("b2")));
    log.list("b2");
    log.cross("db1", "b1", false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noTimeEndsTheWaitForAMemberThatWasNeverSeen(boolean byFiles) {
    log.list("a2", row("spare"));
    after(Duration.ofDays(1));
    assertThat(log.admit("db1", "b1", false)).isZero();
    assertThat(requireNonNull(log.get("db1").heldBy()).obstacle().fix())
        .isEqualTo("waves resolve --gone db2");
    assertAccepted(byFiles ? log.survey(without(SITE, "db2")) : log.resolveGone("db2"));
    log.cross("db1", "b1", false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVmThatIsRestartedKeepsItsRoomAndItsSpreadGroupsDistance(boolean byRoom) {
    Vm resident =
        byRoom ? vm("resident", "b1", "", "").withMemory(6 * GIB) : vm("resident", "b1", "", "dns");
    log.survey(with(with(SITE, resident), vm("lone", "a1", "", "dns")));
    log.list("b1", resident);
    log.list("b1");
    assertThat(log.admit("lone", "b1", false)).isZero();
    assertThat(log.ledger.backlog(0).get().site().vms()).contains(resident);
    after(Duration.ofMinutes(2));
    if (!byRoom) {
      after(Duration.ofDays(1));
      assertThat(log.admit("lone", "b1", false)).isZero();
      log.resolveGone("resident");
    }
    assertThat(log.admit("lone", "b1", false)).isPositive();
  }

  @Test
  void aTenantsDeletedVmsLeaveNothingBehind() {
    for (int i = 0; i < 3; i++) {
      log.list("b1", vm("tenant" + i, "b1", "", ""));
    }
    long id = log.get("tenant2").id();
    log.list("b1");
    after(Duration.ofMinutes(2));
    assertThat(log.ledger.fleet().all()).hasSameSizeAs(SITE.vms());
    log.list("b1", vm("tenant2", "b1", "", ""));
    assertThat(log.get("tenant2").id()).isGreaterThan(id);
  }

  @Test
  void aVmThatEndedWhileItsAgentWasDownIsNotTakenForDeleted() {
    log.list("a2", row("db2"), row("spare"));
    log.restart("a2");
    log.list("a2", row("spare"));
    log.list("a2");
    after(Duration.ofMinutes(2));
    assertThat(log.get("db2").deleted()).isFalse();
    assertThat(log.get("spare").deleted()).isTrue();
  }

  @Test
  void aLaterVmOfTheSameNameDoesNotInheritLooserLimits() {
    log.survey(with(SITE, row("lone").withUuid("first")));
    var limits = SetVmLimits.newBuilder().setVm("lone").setMaxDowntimeS(9);
    assertAccepted(log.command(Command.newBuilder().setSetVmLimits(limits)));
    log.survey(with(SITE, row("lone").withUuid("first").withMemory(GIB)));
    assertThat(log.get("lone").vm().maxDowntimeS()).isEqualTo(9);
    log.survey(with(SITE, row("lone").withUuid("second")));
    assertThat(log.get("lone").vm().maxDowntimeS()).isEqualTo(row("lone").maxDowntimeS());
  }

  @Test
  void aVmKeepsItsIdentityThroughFilesMovesAndRestarts() {
    long id = log.get("lone").id();
    log.cross("lone", "b1", false);
    log.survey(without(SITE, "lone"));
    log.list("b1");
    log.list("b2", row("lone"));
    log.survey(with(SITE, row("lone").on("b2")));
    assertThat(log.get("lone").id()).isEqualTo(id);
  }

  @Test
  void newFilesTouchOnlyTheVmsThatTheyChange() {
    VmState lone = log.get("lone");
    log.survey(with(SITE, row("spare").withLimits(0.5, 0)));
    assertThat(log.get("lone")).isSameAs(lone);
    assertThat(log.get("spare").vm().maxDowntimeS()).isEqualTo(0.5);
  }

  @Test
  void aRunningGuestTakesThePlaceOfOneThatWasFoundStoppedAfterARestore() {
    log.apply(Entry.newBuilder().setDisks(Disks.newBuilder().setBeginsEra(true)));
    log.list("a1", row("db1"));
    Reconcile.Builder stopped = Reconcile.newBuilder().setHost("b1").setIncarnation(1);
    stopped.addFoundBuilder().setVm("lone").setState(GuestState.PAUSED);
    log.apply(Entry.newBuilder().setReconcile(stopped));
    assertThat(log.hostOf("lone")).isEqualTo("b1");

    log.list("b2", row("lone"));
    assertThat(log.hostOf("lone")).isEqualTo("b2");
  }
}
