package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.Tuning;
import waves.control.ledger.Ledger;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.site.Evacuation;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;

/** The book's own check, on a sound book and on one whose running sums have gone wrong. */
class LeasesTest {
  private static final long BUDGET = 1_400_000_000;
  private static final Host FROM = new Host("a0", "a", "rack", 1L << 40, 8, 1e10);
  private static final Host TO = new Host("b0", "b", "rack", 1L << 40, 8, 1e10);
  private static final Vm VM =
      new Vm("vm", "a0", 1L << 30, 1, "", "", "", 1, 0, null, null, List.of());

  private final Ledger ledger = new Ledger();
  private final List<Throwable> faults = new ArrayList<>();
  private final Leases leases = new Leases(Tuning.forScale(1), new HashSet<>(), faults::add, -10);

  LeasesTest() {
    survey(FROM);
  }

  private void survey(Host from) {
    var site =
        new Site(
            List.of(new Link("link", "a", "b", 2e9, 0)),
            new Limits(0.7, 1e11, 1e9, 0.3, 0.99, 600, 4, false),
            new Evacuation("a", "b", 3600.0, null),
            List.of(from, TO),
            List.of(VM),
            List.of());
    Command.Builder survey =
        Command.newBuilder().setId(from.rack()).setSurvey(Inventories.encode(site));
    ledger.apply(Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION).setCommand(survey).build());
    leases.configure(ledger.fleet(), ledger.controls());
  }

  /** Opens a move, and gives it a target whatever the link has left. */
  private LaneLease ask(long bytesPerS) {
    var sender = new Session("a0", 1);
    sender.proved = new Session.Ask(0, 0);
    var flight =
        new LeaderAttempt(
            Attempt.getDefaultInstance(), VM, FROM, TO, sender, new Session("b0", 1), 0);
    flight.lease.endsAtS = 1;
    flight.lease.unfinished = true;
    leases.open(flight, ledger.fleet(), Map.of("link", 5_000_000L));
    LaneLease lane = flight.lease.lanes.getFirst();
    lane.targetBytesPerS = bytesPerS;
    lane.wantedAllowanceBytes = 5_000_000;
    leases.review(_ -> 2e9, 0);
    return lane;
  }

  @Test
  void aSecondMoveGetsOnlyWhatIsLeft() {
    LaneLease first = ask(1_000_000_000);
    LaneLease second = ask(1_000_000_000);
    leases.grant(0);
    assertThat(first.grantedBytesPerS + second.grantedBytesPerS).isEqualTo(BUDGET - 10_000_000);
    assertThat(faults).isEmpty();
  }

  @Test
  void noMoreIsLeasedThanALinkOnTrialMayHave() {
    LaneLease lane = ask(1_000_000_000);
    lane.account.links.getFirst().trialBytesPerS = 200_000_000;
    leases.grant(0);
    assertThat(lane.grantedBytesPerS).isEqualTo(200_000_000);
    lane.account.links.getFirst().trialBytesPerS = Long.MAX_VALUE;
    leases.flights().getFirst().lease.unfinished = true;
    leases.grant(0);
    assertThat(lane.grantedBytesPerS).isEqualTo(1_000_000_000);
  }

  @Test
  void aShortfallIsNotHeldAgainstAHostOnceItProvesToBeASurgeOfTenants() {
    ask(1_000_000_000);
    leases.grant(0);
    for (double atS = 0; atS < 0.5; atS += 0.25) {
      leases.slowHosts().measured(leases.flights().getFirst(), new Throughput.Span(10, 0, 7), atS);
      leases.review(_ -> 2e9, atS + 0.2);
    }
    assertThat(leases.slowHosts().rates()).containsOnlyKeys("b0");
    leases.review(_ -> 3e8, 0.5);
    assertThat(leases.slowHosts().rates()).isEmpty();
  }

  @Test
  void aMoveCountsAgainstItsHostsRackAsTheFilesNowHaveIt() {
    LaneLease first = ask(1_000_000_000);
    leases.grant(0);
    Gauge oldRack = leases.flights().getFirst().lease.gauges.get(2);
    var mended = new Host("a0", "a", "mended", 1L << 40, 8, 1e10);
    survey(mended);
    var flight =
        new LeaderAttempt(
            Attempt.getDefaultInstance(),
            VM,
            mended,
            TO,
            new Session("a0", 1),
            new Session("b0", 1),
            0);
    leases.open(flight, ledger.fleet(), Map.of());
    assertThat(flight.lease.gauges.get(2).heldBytesPerS)
        .isEqualTo(first.heldBytesPerS)
        .isPositive();
    assertThat(oldRack.heldBytesPerS).isZero();
  }

  @Test
  void aLongRoundTripLapsesOnceNoStreamMeasuresIt() {
    PathAccount link = leases.accounts().between(HallPair.of(FROM, TO)).getFirst();
    for (int atS = 0; atS < 4; atS++) {
      link.roundTrip.measured(0.12, atS);
    }
    leases.review(_ -> 2e9, 20);
    assertThat(leases.accounts().roundTripS(HallPair.of(FROM, TO))).isEqualTo(0.12);
    leases.review(_ -> 2e9, 40);
    assertThat(leases.accounts().roundTripS(HallPair.of(FROM, TO))).isZero();
  }

  @Test
  void aFarLinkWithNoBudgetDoesNotCount() {
    PathAccount link = leases.accounts().between(HallPair.of(FROM, TO)).getFirst();
    link.roundTrip.measured(0.12, 0);
    link.roundTrip.measured(0.12, 3);
    link.links.getFirst().budgetBytesPerS = 0;
    assertThat(leases.accounts().roundTripS(HallPair.of(FROM, TO))).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBookThatForgetsARateOrAnAllowanceIsCaughtBeforeAnyHostIsTold(boolean rate) {
    LaneLease first = ask(1_000_000_000);
    leases.grant(0);
    first.account.links.getFirst().heldBytesPerS -= rate ? first.heldBytesPerS : 0;
    first.account.links.getFirst().heldAllowanceBytes -= rate ? 0 : first.heldAllowanceBytes;

    LaneLease second = ask(1_000_000_000);
    for (int round = 1; round <= 2; round++) {
      leases.flights().getLast().lease.unfinished = true;
      leases.grant(0);
      assertThat(faults).hasSize(round).last().asString().contains("the leases on link");
      assertThat(second.grantedBytesPerS).isZero();
      assertThat(first.grantedBytesPerS).isEqualTo(1_000_000_000);
    }
  }
}
