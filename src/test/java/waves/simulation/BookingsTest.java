package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.proto.Booking;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.MoveVms;
import waves.control.proto.OfferState;
import waves.control.proto.ToScheduler;
import waves.scheduler.api.VmStatus;
import waves.site.Link;
import waves.site.Site;
import waves.site.Units;
import waves.world.Fault;
import waves.world.World;

class BookingsTest {
  private static Drill managed(World world) {
    return new Drill(Drill.managed(world));
  }

  private static SimulatedControlPlane plane(Drill drill) {
    return drill.simulation.halls.controlPlane;
  }

  private static VmStatus vm0(Drill drill) {
    return drill.look(reader -> reader.vm("vm0"));
  }

  private static Booking booking(Drill drill) {
    return Objects.requireNonNull(drill.ledger().bookings().of("vm0"));
  }

  private static void cancel(Drill drill) {
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
  }

  @Test
  void aGuestWaitsForItsOfferAndSaysSo() {
    var drill = managed(Drill.hall(1)).evacuate().pass(10);
    assertThat(drill.events(Event.Receiving.class)).isEmpty();
    assertThat(vm0(drill).reason()).contains("has yet to offer its move to b");
    assertThat(plane(drill).closedHosts()).containsExactly("a0", "a1");
    assertThat(drill.finish().moved()).isEqualTo(1);
  }

  @Test
  void aGroupIsAdmittedOnlyOnceAllOfItIsOffered() {
    var drill = managed(Drill.hall(3, Drill::inGroup));
    var asks = new AtomicInteger();
    plane(drill).refuses = (vm, _) -> vm.equals("vm2") && asks.incrementAndGet() < 4;
    drill.evacuate().pass(22);
    assertThat(drill.events(Event.Receiving.class)).isEmpty();
    assertThat(vm0(drill).reason()).contains("group waits for vm2");
    Summary summary = drill.finish();
    assertThat(summary.moved()).isEqualTo(3);
    assertThat(summary.aborts()).isZero();
  }

  @Test
  void aRefusedHostIsReplaced() {
    var drill = managed(Drill.hall(2));
    plane(drill).refuses = (_, host) -> !host.equals("b2");
    drill.evacuate().finish();
    assertThat(drill.runs("vm0")).containsExactly("a0", "b2");
    assertThat(drill.runs("vm1")).containsExactly("a1", "b2");
  }

  @Test
  void aGuestThatEveryHostIsRefusedIsBlockedUntilThatChanges() {
    var drill = managed(Drill.hall(1));
    plane(drill).refuses = (_, _) -> true;
    drill.evacuate().pass(20);
    assertThat(vm0(drill).state()).isEqualTo(VmStatus.State.BLOCKED);
    assertThat(vm0(drill).reason()).contains("did not move it (no valid host)");
    plane(drill).refuses = (_, _) -> false;
    assertThat(drill.finish().moved()).isEqualTo(1);
  }

  @Test
  void aGuestThatIsPlannedAgainBeforeItsBookingHasLandedIsNotSentToItsOwnHost() {
    var drill = managed(Drill.hall(1));
    var back = MoveVms.newBuilder().addVms("vm0").setBack(true);
    drill.at(
        Fault.Step.RESUME,
        attempt -> {
          if (attempt.getSource().equals("a0")) {
            drill.fault(Fault.Action.PAUSE, attempt.getDestination(), 3);
          }
        });
    drill.evacuate().until(() -> !drill.ledger().fleet().get("vm0").host().name().equals("a0"));
    drill.ask(Command.newBuilder().setMove(back));
    assertThat(booking(drill).getStage()).isEqualTo(Booking.Stage.OPEN);

    assertThat(drill.pass(60).runs("vm0")).hasSize(3).endsWith("a0");
  }

  @Test
  void aRetryStaysWithinItsBooking() {
    var drill = managed(Drill.ofLargeGuests(1)).evacuate().untilSeen(Event.Sending.class);
    long first = booking(drill).getId();
    drill.fault(Fault.Action.KILL, "a0", 2).until(() -> drill.runs("vm0").size() > 1);
    assertThat(booking(drill).getId()).isEqualTo(first);
    assertThat(drill.finish().aborts()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 5, 25})
  void aCancelLeavesNoBookingAndOpensTheHosts(double afterS) {
    var drill = managed(Drill.ofLargeGuests(6)).evacuate().pass(afterS);
    assertThat(drill.ledger().bookings().all()).isNotEmpty();
    cancel(drill);
    assertThat(drill.pass(5).finish().moved()).isZero();
    assertThat(plane(drill).closedHosts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 25})
  void aDeletedGuestLeavesNoBooking(double afterS) {
    var drill = managed(Drill.ofLargeGuests(1)).evacuate().pass(afterS);
    drill.simulation.halls.host("a0").shutDown("vm0");
    drill.until(() -> drill.ledger().bookings().all().isEmpty()).pass(1);
    assertThat(Ordeal.leftovers(drill.simulation)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 60})
  void aNewLeaderKeepsAWithdrawnBookingWhileTheOldOnesRequestMayArrive(double leapS) {
    var drill = managed(Drill.hall(1));
    plane(drill).downUntilS = drill.simulation.scene.nowS() + 5;
    drill.evacuate().pass(3).fault(Fault.Action.KILL, Fault.Kind.LEADER, 5);
    cancel(drill);
    Objects.requireNonNull(drill.pass(1).simulation.log.leader()).node.changeClock(leapS, 0);
    assertThat(booking(drill.pass(20)).getStage()).isEqualTo(Booking.Stage.WITHDRAWN);
    assertThat(drill.finish().moved()).isZero();
  }

  @Test
  void anOfferThatIsBeingRolledBackIsNotTried() {
    var drill = managed(Drill.hall(1)).evacuate().pass(5);
    drill.ask(Command.newBuilder().setSetPaused(true));
    plane(drill.pass(15)).abort("vm0");
    drill.pass(1).ask(Command.newBuilder().setSetPaused(false));
    assertThat(vm0(drill.pass(1)).reason()).contains("has yet to roll back");
    assertThat(drill.finish().moved()).isEqualTo(1);
    assertThat(drill.ledger().fleet().get("vm0").journey().getAttempts()).isEqualTo(1);
  }

  @Test
  void aRestoredLogSettlesAMoveThatItsDriverHasForgotten() {
    var drill = managed(Drill.hall(1));
    drill.simulation.log.disks = Map.of("all", 1L);
    int backup = drill.evacuate().untilSeen(Event.Sending.class).simulation.log.size();
    drill.until(() -> drill.ledger().bookings().all().isEmpty()).pass(1);
    drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 1).simulation.log.restore(backup);
    drill
        .fault(Fault.Action.KILL, "a0", 5)
        .fault(Fault.Action.KILL, drill.runs("vm0").getLast(), 5);
    assertThat(Ordeal.leftovers(drill.pass(60).simulation)).isEmpty();
  }

  @Test
  void theControlPlaneSeesAnAgentThatClaimsOffersWhichItNeverHad() {
    Tap boasting =
        (_, args, passOn) -> {
          args.replaceAll(arg ->
              arg instanceof ToScheduler sent && sent.hasBookingReport() ? allOffered(sent) : arg);
          return passOn.get();
        };
    var drill =
        new Drill(Drill.managed(Drill.hall(1)), Spoilt.agents(_ -> boasting)).evacuate().pass(5);
    assertThat(Ordeal.leftovers(drill.simulation))
        .anyMatch(one -> one.contains("admitted with no offer"))
        .anyMatch(one -> one.contains("is left in the control plane"));
  }

  private static ToScheduler allOffered(ToScheduler sent) {
    ToScheduler.Builder spoilt = sent.toBuilder();
    spoilt
        .getBookingReportBuilder()
        .getBookingsBuilderList()
        .forEach(kept -> kept.setState(OfferState.OFFERED));
    return spoilt.build();
  }

  @Test
  void theControlPlaneSeesTheRollbackOfACommittedMove() {
    var drill = managed(Drill.hall(1)).evacuate();
    drill.until(() -> drill.runs("vm0").size() > 1);
    var _ = plane(drill).withdraw(booking(drill), false);
    assertThat(Ordeal.leftovers(drill.simulation))
        .anyMatch(one -> one.contains("was to be rolled back"));
  }

  @Test
  void aPauseGivesTheOffersBack() {
    var drill = managed(Drill.hall(2)).evacuate().pass(5);
    drill.ask(Command.newBuilder().setSetPaused(true));
    assertThat(drill.pass(120).ledger().bookings().all()).isEmpty();
    drill.ask(Command.newBuilder().setSetPaused(false));
    assertThat(drill.finish().moved()).isEqualTo(2);
  }

  @Test
  void aSourceIsNotSafeWhileTheRecordsCannotBeMended() {
    var drill = managed(Drill.hall(1));
    plane(drill).unmended = "port p1 is still bound to a0";
    drill.evacuate().pass(60);
    assertThat(drill.runs("vm0")).hasSize(2);
    assertThat(drill.lookAtRacks().status().warnings())
        .anyMatch(words -> words.contains("vm0 needs an operator") && words.contains("port p1"));
    assertThat(vm0(drill).reason()).startsWith("It has moved. But").contains("port p1");
    assertThat(drill.ledger().events().safeRacks()).doesNotContain("r0");
    plane(drill).unmended = "";
    assertThat(drill.pass(20).ledger().events().safeRacks()).contains("r0");
  }

  @Test
  void aRackIsSafeOnlyWhileTheControlPlaneSaysSo() {
    var drill = managed(Drill.hall(1)).evacuate().pass(60);
    assertThat(drill.lookAtRacks().racks().getFirst().reasons()).isEmpty();
    plane(drill).downUntilS = drill.simulation.scene.nowS() + 20;
    assertThat(drill.pass(5).lookAtRacks().racks().getFirst().reasons())
        .anyMatch(reason -> reason.contains("has yet to say that it puts no guest on a0"));
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5);
    assertThat(drill.pass(10).lookAtRacks().racks().getFirst().reasons())
        .anyMatch(reason -> reason.contains("has yet to say that it puts no guest on a0"));
    assertThat(drill.pass(10).lookAtRacks().racks().getFirst().reasons()).isEmpty();
  }

  @Test
  void onlyTheFirstOfferKeepsTheLinksWaiting() {
    double aloneS = new Drill(Drill.hall(100)).evacuate().finish().timeS();
    var drill = managed(Drill.hall(100)).evacuate();
    assertThat(drill.finish().timeS() - 17).isLessThan(1.05 * aloneS);
    assertThat(Collections.max(plane(drill).heldS.values())).isLessThan(60);
  }

  @Test
  void aVmLosesItsBookingWhileItsLineStandsStill() {
    Drill drill = behindASlowMove();

    assertThat(drill.ledger().bookings().all()).hasSameSizeAs(drill.ledger().attempts().all());
    assertThat(drill.finish().moved()).isEqualTo(6);
  }

  @Test
  @KnownBug(value = "vm-waits-long-under-its-offer", failsWith = "bookings")
  void soDoesOneThatWasAdmittedToStandBy() {
    Drill drill = behindASlowMove();

    assertThat(drill.ledger().bookings().all())
        .as("bookings")
        .hasSameSizeAs(drill.events(Event.Sending.class));
  }

  private static Drill behindASlowMove() {
    Site site = Drill.ofLargeGuests(6).site();
    Site thin = site.withLinks(List.of(new Link("link", "a", "b", Units.GBPS, 0)));
    return new Drill(Drill.managed(World.asGuessed(thin))).evacuate().pass(400);
  }
}
