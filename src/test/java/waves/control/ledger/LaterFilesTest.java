package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.GIB;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.assertRefused;
import static waves.control.ledger.LedgerFixture.host;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.vm;
import static waves.control.ledger.LedgerFixture.with;
import static waves.control.ledger.LedgerFixture.without;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Entry;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Reconcile;
import waves.control.proto.SetBudget;
import waves.site.CompressionPolicy;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;
import waves.site.VmRules;

/** Later files undo no command, and forget nothing that only files can tell. */
class LaterFilesTest {
  private static final Site REGROUPED = with(SITE, vm("lone", "a1", "db", ""));

  private final LedgerFixture log = LedgerFixture.surveyed(SITE);

  @Test
  void onlyAGuestWithARowIsCompressed() {
    log.list("a1", row("lone"), row("db1"), vm("late", "a1", "", ""));
    log.survey(without(SITE, "lone"));

    assertThat(List.of("db1", "lone", "late"))
        .map(vm -> log.ledger.fleet().site().mayCompress(log.get(vm).vm()))
        .containsExactly(true, false, false);
  }

  @Test
  void anExcludedVmDoesNotJoinAGroupThatIsDue() {
    log.exclude("lone", true);
    log.evacuate(SITE);
    assertRefused(log.survey(REGROUPED), "lone, which is excluded");
  }

  @Test
  void anExcludedVmTakesItsExclusionToAGroupThatIsNotDue() {
    log.exclude("lone", true);
    log.evacuate(REGROUPED);
    assertThat(log.ledger.fleet().members("db")).hasSize(3).noneMatch(vm -> log.get(vm).due());
  }

  @Test
  void aDueVmDoesNotJoinAGroupThatWasToldOtherwise() {
    log.evacuate(SITE);
    log.cancel("db1");
    assertRefused(log.survey(REGROUPED), "which is cancelled");
    log.move("db1", true);
    assertRefused(log.survey(REGROUPED), "asked to be in old");
    log.exclude("db1", true);
    assertRefused(log.survey(REGROUPED), "which is excluded");
  }

  @Test
  void aDueVmTakesItsNewGroupAlong() {
    log.move("lone", false);
    log.survey(REGROUPED);
    assertThat(log.ledger.fleet().members("db")).hasSize(3).allMatch(vm -> log.get(vm).due());
  }

  @ParameterizedTest
  @ValueSource(strings = {"stopped", "running", "with its host"})
  void aVmThatIsLeftOutKeepsItsGroupAndLimits(String how) {
    log.survey(
        with(
            SITE,
            vm("db2", "a2", "db", "")
                .withLimits(0.3, 0)
                .withCompression(new CompressionPolicy(false, null))));
    log.list("a2", row("db2"), row("spare"));
    if (!how.equals("running")) {
      log.list("a2");
    }
    assertAccepted(
        log.survey(
            how.equals("with its host")
                ? without(SITE, "db2", "spare", "a2")
                : without(SITE, "db2")));
    log.survey(without(SITE, "db2", "spare"));
    log.list("a2", row("db2"));
    assertThat(log.get("db2").present()).isTrue();
    assertThat(log.get("db2").group()).isEqualTo("db");
    assertThat(log.get("db2").vm().maxThrottle()).isZero();
    assertThat(log.get("db2").vm().compression().allowed()).isFalse();
  }

  @Test
  void aVmThatIsLeftOutKeepsItsReasonToMoveCold() {
    log.survey(with(SITE, row("lone").withColdMoveReason("licence")));
    log.list("a1", row("lone"), row("db1"));
    log.evacuate(without(SITE, "lone"));
    log.list("a1", row("lone"), row("db1"));
    assertThat(log.get("lone").vm().coldMoveReason()).isEqualTo("licence");
  }

  @Test
  void aGoneVmThatIsLeftOutKeepsItsRequest() {
    log.list("a1", row("lone"), row("db1"));
    log.move("lone", false);
    log.list("a1", row("db1"));
    log.survey(without(SITE, "lone"));
    log.list("a1", row("lone"), row("db1"));
    assertThat(log.get("lone").due()).isTrue();
  }

  private static Site withLink(String name, double bytesPerS) {
    return new Site(
        List.of(new Link(name, "old", "new", bytesPerS, 0)),
        SITE.limits(),
        SITE.evacuation(),
        SITE.hosts(),
        SITE.vms(),
        List.of());
  }

  @Test
  void aLinkWithABudgetIsNotRenamed() {
    SetBudget.Builder budget = SetBudget.newBuilder().setLink("link");
    log.command(Command.newBuilder().setSetBudget(budget.setBytesPerS(0)));
    assertRefused(log.survey(withLink("north", 5e9)), "waves budget link --reset");
    log.command(Command.newBuilder().setSetBudget(budget.clearBytesPerS()));
    assertAccepted(log.survey(withLink("north", 5e9)));
  }

  @Test
  void aBudgetIsHeldToALoweredCapacity() {
    log.command(
        Command.newBuilder()
            .setSetBudget(SetBudget.newBuilder().setLink("link").setBytesPerS(3e9)));
    Site slower = withLink("link", 1e9);
    log.survey(slower);
    assertThat(log.ledger.controls().budgetBytesPerS(slower, slower.links().getFirst()))
        .isEqualTo(1e9);
  }

  @Test
  void aCopyEndsWhenItsDestinationTurnsOutTooSmall() {
    log.evacuate(SITE);
    long attempt = log.admit("lone", "b1", false);
    log.survey(with(SITE, host("b1", "new").withMemory(4 * GIB)));
    assertThat(log.outcome(attempt)).isEqualTo(Outcome.UNDECIDED);
    log.survey(with(SITE, host("b1", "new").withMemory(3 * GIB)));
    assertThat(log.outcome(attempt)).isEqualTo(Outcome.ABORTED);
  }

  @Test
  void aResidentThatIsLargerThanItsRowTakesItsTrueRoom() {
    Vm resident = vm("resident", "b1", "", "");
    log.evacuate(with(SITE, resident));
    long attempt = log.admit("lone", "b1", false);
    log.list("b1", resident.withMemory(7 * GIB));
    assertThat(log.outcome(attempt)).isEqualTo(Outcome.ABORTED);
    log.settle(attempt, "a1", "b1");
    assertThat(log.admit("lone", "b1", false)).isZero();
    log.list("b1", resident);
    assertThat(log.admit("lone", "b1", false)).isPositive();
  }

  @Test
  void soDoesAStray() {
    log.evacuate(SITE);
    log.list("b1", row("spare").withMemory(7 * GIB));
    assertThat(log.admit("lone", "b1", false)).isZero();
  }

  @Test
  void foundGuestsAreBoundedByTheInventory() {
    for (String host : List.of("b1", "b2")) {
      Reconcile.Builder record = Reconcile.newBuilder().setHost(host).setIncarnation(1);
      for (int i = 0; i < 6_000; i++) {
        record.addFoundBuilder().setVm(host + i).setState(GuestState.RUNNING);
      }
      log.apply(Entry.newBuilder().setReconcile(record));
    }
    assertThat(log.ledger.fleet().all().size()).isEqualTo(10_008);
  }

  @Test
  void aGuestThatRunsTakesItsRoomWhateverTheFilesSay() {
    log.list("b1", vm("tenant", "b1", "", "").withMemory(6 * GIB));
    log.evacuate(with(SITE, row("spare").withMemory(GIB)));
    assertThat(log.admit("lone", "b1", false)).isZero();
  }

  @Test
  void aVmWithoutARowFollowsTheSitesLimits() {
    log.evacuate(SITE);
    log.list("a1", row("lone"), row("db1"), vm("tenant", "a1", "", ""));
    log.survey(without(SITE, "lone").withLimits(new Limits(0.7, 1e10, 1e9, 0.5, 0, 600, 4, false)));
    assertThat(log.get("tenant").vm().maxThrottle()).isZero();
    assertThat(log.get("tenant").vm().maxDowntimeS()).isEqualTo(0.5);
    assertThat(log.get("lone").vm().maxThrottle()).isZero();
    assertThat(log.get("lone").vm().maxDowntimeS()).isEqualTo(0.3);
  }

  @Test
  void aCordonedHostStaysSoUnderANewName() {
    log.command(
        Command.newBuilder().setCordon(Cordon.newBuilder().setHost("b1").setCordoned(true)));
    log.survey(with(without(SITE, "b1"), host("b1.example", "new")));
    assertThat(log.ledger.controls().cordoned()).containsExactly("b1", "b1.example");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupThatGainsAMemberInMidCopyBeginsAgain(boolean byFiles) {
    log.evacuate(SITE);
    log.list("a2", row("spare"));
    log.resolveGone("db2");
    long attempt = log.admit("db1", "b1", false);
    if (byFiles) {
      log.survey(REGROUPED);
    } else {
      log.list("a2", row("spare"), row("db2"));
    }
    assertThat(log.outcome(attempt)).isEqualTo(Outcome.ABORTED);
  }

  @Test
  void aDeadDestinationDoesNotBarItsRackToASpreadGroup() {
    VmRules byRack = VmRules.NONE.withPlacement(List.of(), true, "");
    Site site = with(SITE, new Host("b3", "new", "other", 8 * GIB, 8, 3e9));
    log.evacuate(
        with(
            with(site, vm("db1", "a1", "", "apart").withRules(byRack)),
            vm("db2", "a2", "", "apart").withRules(byRack)));
    log.restart("b3");
    long lost = log.admit("db1", "b1", false);
    log.command(Command.newBuilder().setResolveHostOff("b1"));
    log.settle(lost, "a1");
    log.cross("db1", "b3", false);
    assertThat(log.admit("db2", "b2", false)).isPositive();
  }
}
