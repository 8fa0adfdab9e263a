package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.host;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Exclude;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;
import waves.control.proto.Revert;
import waves.site.Host;

/** What the log knows of the guests that an empty host may yet get, or may hold out of sight. */
class InboundTest {
  private final LedgerFixture log = new LedgerFixture();

  @Test
  void aMoveBackCountsUntilItCanNoLongerBeRevertedAndWhileItsVmIsGone() {
    cross("lone", "a1", "b1");
    assertThat(returning()).isNull();
    log.command(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("lone").setBack(true)));
    assertThat(returning()).isEqualTo("lone");
    list("b1");
    assertThat(log.ledger.fleet().get("lone").present()).isFalse();
    assertThat(returning()).isEqualTo("lone");
    list("b1", "lone");

    long attempt = log.admit("lone", "a1", false);
    log.commit(attempt);
    assertThat(returning()).isEqualTo("lone");
    log.settle(attempt, "a1");
    assertThat(returning()).isNull();
  }

  @Test
  void aMoveBackThatIsExcludedOrCancelledNeedsAnotherCommand() {
    cross("lone", "a1", "b1");
    log.command(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("lone").setBack(true)));
    Exclude.Builder exclude = Exclude.newBuilder().addVms("lone");
    log.command(Command.newBuilder().setExclude(exclude.setExcluded(true)));
    assertThat(returning()).isNull();
    log.command(Command.newBuilder().setExclude(exclude.setExcluded(false)));
    assertThat(returning()).isEqualTo("lone");
    log.command(Command.newBuilder().setCancel(Cancel.newBuilder().addVms("lone")));
    assertThat(returning()).isNull();
  }

  @Test
  void aGroupThatARevertSplitsTurnsBackOnlyToHostsThatWereKeptForIt() {
    List<Host> hosts = new ArrayList<>(SITE.hosts());
    hosts.add(host("idle", "old"));
    log.evacuate(SITE.withHosts(hosts));
    log.restart("idle");
    cross("lone", "a1", "b1");
    long first = log.admit("db1", "b1", false);
    long second = log.admit("db2", "b2", false);
    log.commit(first, second);
    log.settle(first, "b1", "a1");
    assertThat(Inbound.of(log.ledger).groupByHost()).containsEntry("a1", "db");

    Revert.Builder revert = Revert.newBuilder().setAttempt(second).setIncarnation(1);
    log.apply(Entry.newBuilder().setRevert(revert));
    log.apply(Entry.newBuilder().setRetreat("db"));
    assertThat(Inbound.of(log.ledger).groupByHost()).isEqualTo(Map.of("a1", "db"));
    assertThat(log.admit("db1", "idle", false)).isZero();
    assertThat(log.admit("db1", "a1", false)).isPositive();
  }

  @Test
  void aGroupThatAReturningGuestSplitsKeepsOffTheHostsThatItHadLeft() {
    cross("lone", "a1", "b1");
    list("a2", "spare");
    log.resolveGone("db2");
    cross("db1", "a1", "b1");
    assertThat(Inbound.of(log.ledger)).isEqualTo(Inbound.NONE);

    list("a2", "spare", "db2");
    log.apply(Entry.newBuilder().setRetreat("db"));
    assertThat(log.ledger.fleet().isSplit("db")).isTrue();
    assertThat(log.admit("db1", "a1", false)).isZero();
  }

  @Test
  void onlyAVmThatWasOnceListedIsTakenAsGone() {
    list("a1", "lone");
    list("a1");
    assertThat(log.ledger.fleet().get("lone").present()).isFalse();
    assertThat(missing()).containsExactly("db1");
  }

  @Test
  void aVmThatWasNeverListedIsMissingUntilItIsFoundOrTheOperatorSaysOtherwise() {
    list("a1");
    list("a2");
    assertThat(missing()).containsExactly("db1", "db2", "lone", "spare");
    list("a1", "db1");
    log.command(Command.newBuilder().setResolveGone("lone"));
    assertThat(missing()).containsExactly("db2", "spare");
    log.command(Command.newBuilder().setResolveHostOff("a2"));
    assertThat(missing()).isEmpty();
    assertThat(log.command(Command.newBuilder().setResolveGone("db1")).getResult())
        .isEqualTo(Reply.Result.REFUSED);
  }

  private void cross(String vm, String from, String to) {
    long attempt = log.admit(vm, to, false);
    log.commit(attempt);
    log.settle(attempt, to, from);
    assertThat(log.hostOf(vm)).isEqualTo(to);
  }

  /** Logs what follows from a hypervisor's listing of these guests. */
  private void list(String host, String... vms) {
    var agent = log.ledger.agent(host);
    Listing.Builder listing =
        Listing.newBuilder()
            .setAnswered(true)
            .setIncarnation(agent.getIncarnation())
            .setFinished(agent.getSettled());
    for (String vm : vms) {
      listing.addGuests(Guest.newBuilder().setVm(vm).setState(GuestState.RUNNING));
    }
    var record = requireNonNull(ListingCheck.compare(log.ledger, host, listing.build()));
    log.apply(Entry.newBuilder().setReconcile(record));
    assertThat(ListingCheck.compare(log.ledger, host, listing.build())).isNull();
  }

  private @Nullable String returning() {
    VmState vm = Inbound.of(log.ledger).returning();
    return vm == null ? null : vm.name();
  }

  private List<String> missing() {
    return log.ledger.fleet().all().stream()
        .filter(VmState::missing)
        .map(VmState::name)
        .sorted()
        .toList();
  }
}
