package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.SITE;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Exclude;
import waves.control.proto.GuestState;
import waves.control.proto.Inventory;
import waves.control.proto.Outcome;
import waves.control.proto.Reconcile;
import waves.control.proto.Reply;
import waves.control.proto.SetVmLimits;
import waves.site.Evacuation;
import waves.site.Site;
import waves.site.Vm;

/** No entry and no snapshot leaves a ledger from which nobody can lead. */
class RepairsTest {
  private final LedgerFixture f = new LedgerFixture();
  private final Ledger ledger = f.ledger;

  /** Returns the attempt that b1, which is dead, has yet to settle. */
  private long loseAVmAndLeaveItOut() {
    long unsettled = f.admit("lone", "b1", false);
    f.restart("b1");
    f.settle(unsettled, "a1");
    long landed = f.admit("lone", "b2", false);
    f.commit(landed);
    f.settle(landed, "b2", "a1");
    f.command(Command.newBuilder().setResolveHostOff("b2"));
    Site without = SITE.withVms(SITE.vms().subList(1, 4)).withHosts(SITE.hosts().subList(0, 3));
    assertThat(f.evacuate(without).getResult()).isEqualTo(Reply.Result.ACCEPTED);
    return unsettled;
  }

  @Test
  void aVmThatTheFilesDropIsKeptWhileAnAttemptNamesIt() {
    long unsettled = loseAVmAndLeaveItOut();
    assertThat(f.hostOf("lone")).isEqualTo("b2");
    assertThat(ledger.fleet().get("lone").present()).isFalse();
    f.settle(unsettled, "b1");
    Site fewer = SITE.withVms(SITE.vms().subList(1, 3)).withHosts(SITE.hosts().subList(0, 3));
    f.evacuate(fewer);
    assertThat(ledger.fleet().get("lone").journey().getAttempts())
        .as("for the report")
        .isEqualTo(2);
    f.command(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    Evacuation out = SITE.evacuation();
    f.evacuate(fewer.withEvacuation(new Evacuation(out.to(), out.from(), 3600.0, null)));
    assertThat(ledger.fleet().find("lone")).isNull();
  }

  private void loseAVmWithItsHost(Command.Builder first) {
    long landed = f.admit("lone", "b2", false);
    f.commit(landed);
    f.settle(landed, "b2", "a1");
    f.command(first);
    f.command(Command.newBuilder().setResolveHostOff("b2"));
  }

  private VmState leaveOutAndFindAgain() {
    Site without = SITE.withVms(SITE.vms().subList(1, 4)).withHosts(SITE.hosts().subList(0, 3));
    assertThat(f.evacuate(without).getResult()).isEqualTo(Reply.Result.ACCEPTED);
    Reconcile.Builder found = Reconcile.newBuilder().setHost("a2").setIncarnation(1);
    found.addFoundBuilder().setVm("lone").setState(GuestState.RUNNING);
    f.apply(Entry.newBuilder().setReconcile(found));
    assertThat(f.hostOf("lone")).isEqualTo("a2");
    return ledger.fleet().get("lone");
  }

  @Test
  void anExclusionIsNotForgottenWithTheHostOfAGoneVm() {
    loseAVmWithItsHost(
        Command.newBuilder().setExclude(Exclude.newBuilder().addVms("lone").setExcluded(true)));
    VmState found = leaveOutAndFindAgain();
    assertThat(found.excluded()).isTrue();
    assertThat(found.due()).isFalse();
  }

  @Test
  void norAreItsLimits() {
    loseAVmWithItsHost(
        Command.newBuilder()
            .setSetVmLimits(SetVmLimits.newBuilder().setVm("lone").setMaxThrottle(0)));
    VmState found = leaveOutAndFindAgain();
    assertThat(found.vm().maxThrottle()).isZero();
    assertThat(found.due()).isTrue();
  }

  @Test
  void staleFilesThatDropItsHostDoNotPutAGoneVmBackWhereItBegan() {
    loseAVmWithItsHost(Command.newBuilder().setSetPaused(false));
    f.evacuate(SITE.withHosts(SITE.hosts().subList(0, 3)));
    assertThat(f.hostOf("lone")).isEqualTo("b2");
    assertThat(ledger.fleet().get("lone").present()).isFalse();
  }

  @Test
  void filesThatListItAgainSayWhereItIs() {
    loseAVmAndLeaveItOut();
    f.evacuate(SITE);
    assertThat(ledger.fleet().get("lone").due()).isTrue();
  }

  @Test
  void filesCorrectAVmThatWasOnlyEverTriedOnTheWrongHost() {
    long attempt = f.admit("lone", "b1", false);
    f.restart("b1");
    f.settle(attempt, "a1", "b1");
    f.evacuate(SITE.withVms(SITE.vms().stream().map(vm -> vm.on("a2")).toList()));
    assertThat(f.hostOf("lone")).isEqualTo("a2");
  }

  @Test
  void inventoriesThatLeaveEachOthersVmsOutCannotGrowTheLedgerForEver() {
    for (int round = 0; round < 5; round++) {
      String prefix = "vm" + round + "-";
      List<Vm> vms =
          IntStream.range(0, 8_000)
              .mapToObj(i -> LedgerFixture.vm(prefix + i, "a1", "", ""))
              .toList();
      assertThat(f.evacuate(SITE.withVms(vms)).getResult())
          .isEqualTo(round < 3 ? Reply.Result.ACCEPTED : Reply.Result.REFUSED);
    }
  }

  @Test
  void anEntryThatThrowsIsReportedAndTheNextIsApplied() {
    Inventory.Builder unsound = Inventories.encode(SITE).toBuilder();
    unsound.getVmsBuilder(0).setHost("nowhere");
    Entry.Builder entry = Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION);
    entry.getCommandBuilder().setId("x").setSurvey(unsound);

    Ledger.Applied applied = ledger.apply(entry.build());

    assertThat(applied.faults()).hasSize(1);
    assertThat(applied.reply()).extracting(Reply::getResult).isEqualTo(Reply.Result.REFUSED);
    assertThat(f.admit("lone", "b1", false)).isPositive();
  }

  @Test
  void anAttemptThatBreaksAnInvariantIsReportedAndAborted() {
    long attempt = f.admit("lone", "b1", false);
    ledger.fleet().observe("lone", state -> state.setHost("a2"));
    assertThat(Invariants.ofAll(ledger))
        .containsExactly("attempt 1 of lone has it on a1, and the ledger on a2");
    Entry.Builder entry = Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION);
    Site other = SITE.withVms(List.copyOf(SITE.vms().reversed()));
    entry.getCommandBuilder().setId("x").setSurvey(Inventories.encode(other));

    assertThat(ledger.apply(entry.build()).faults()).hasSize(1);

    assertThat(f.outcome(attempt)).isEqualTo(Outcome.ABORTED);
    assertThat(Invariants.ofAll(ledger)).isEmpty();
  }

  @Test
  void filesDoNotMoveAVmThatItsHostLists() {
    var surveyed = LedgerFixture.surveyed(SITE);
    surveyed.apply(
        Entry.newBuilder().setReconcile(Reconcile.newBuilder().setHost("a1").addSeen("lone")));
    surveyed.evacuate(withLoneOn("b1"));
    assertThat(surveyed.hostOf("lone")).isEqualTo("a1");
    assertThat(surveyed.ledger.fleet().get("lone").due()).isTrue();
  }

  @Test
  void aVmThatLaterFilesPutInAHallBeingEmptiedIsAskedFor() {
    var surveyed = LedgerFixture.surveyed(withLoneOn("b1"));
    surveyed.evacuate(withLoneOn("b1"));
    surveyed.command(Command.newBuilder().setSurvey(Inventories.encode(SITE)));
    assertThat(surveyed.ledger.fleet().get("lone").due()).isTrue();
  }

  private static Site withLoneOn(String host) {
    return SITE.withVms(
        SITE.vms().stream().map(vm -> vm.name().equals("lone") ? vm.on(host) : vm).toList());
  }
}
