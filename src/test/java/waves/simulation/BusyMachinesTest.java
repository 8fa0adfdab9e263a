package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;
import waves.site.Units;
import waves.world.Fault;
import waves.world.World;

/** Hosts and schedulers that are short of processor time cost a night that time, and no more. */
class BusyMachinesTest {
  private static final double STALL_S = 0.05;
  private static final int GUESTS = 60;
  private static final int HOSTS = 7;

  @Test
  void agentsThatStallThreeTimesASecondAreNotStrandedOnATrickle() {
    double calmS = new Drill(crowdedHosts()).evacuate().finish().timeS();
    for (int seed = 0; seed < 10; seed++) {
      var drill = new Drill(crowdedHosts()).evacuate();
      var random = new Random(seed);
      for (double atS = 0; atS < 3 * calmS; atS += STALL_S) {
        if (random.nextDouble() < 3 * STALL_S
            && drill.events(Event.Destroyed.class).size() < GUESTS) {
          hosts(drill)
              .forEach(host -> drill.fault(Fault.Action.PAUSE, host.name(), STALL_S - 1e-4));
        }
        drill.pass(STALL_S);
      }
      assertThat(drill.finish().timeS() / calmS).as("seed %d", seed).isLessThan(1.35);
    }
  }

  /** Each stream is leased up to 10 Gbps. */
  @ParameterizedTest
  @CsvSource({"1, 64, 0.05", "4, 64, 0.02", "4, 512, 0.01", "12, 256, 0.02"})
  void aLeaseFarAboveWhatItsHostsCarryStopsNoGuestTooSoon(int vms, long mib, double share) {
    World world = Drill.hall(vms, vm -> vm.withMemory(mib << 20));
    var drill = new Drill(Drill.writing(world, 1, world.guests().keySet().toArray(String[]::new)));
    for (Host host : hosts(drill)) {
      var target = new Fault.Target(Fault.Kind.AGENT, host.name());
      drill.simulation.injector.inject(new Fault(0, Fault.Action.SLOW, target, 600, null, share));
    }
    Summary summary = drill.evacuate().judge();
    assertThat(summary.moved()).isEqualTo(vms);
    assertThat(summary.aborts()).isZero();
    assertThat(summary.longestPauseMs()).isLessThan(60);
  }

  @Test
  void movesAreNotAdmittedFasterThanTheySwitchOver() {
    var drill = new Drill(Drill.hall(100, vm -> vm.withMemory(512L << 20))).evacuate().pass(2);
    drill.simulation.log.commitS = 0.15;
    drill.pass(12);
    assertThat(drill.simulation.halls.streams).hasSizeLessThan(16);
    drill.simulation.log.commitS = Delays.COMMIT_S;
    Summary summary = drill.finish();
    assertThat(summary.moved()).isEqualTo(100);
    assertThat(summary.aborts()).isZero();
  }

  @Test
  void aNightWhoseLogIsSlowFromTheStartOpensFewMoves() {
    Site site = Drill.ofLargeGuests(60).site();
    var wide = new Link("link", "a", "b", 400 * Units.GBPS, 0);
    var drill = new Drill(World.asGuessed(site.withLinks(List.of(wide))));
    drill.simulation.log.commitS = 0.15;
    assertThat(drill.evacuate().pass(8).ledger().attempts().all()).hasSizeLessThan(16);

    drill.simulation.log.commitS = Delays.COMMIT_S;

    assertThat(drill.pass(10).ledger().attempts().all()).hasSizeGreaterThanOrEqualTo(28);
  }

  @Test
  void guestsThatWaitOnlyForTheirOwnShortLimitHoldUpNoOthers() {
    World world =
        Drill.hall(
            40,
            vm ->
                number(vm.host()) < 12
                    ? vm.withMemory(512L << 20).withLimits(0.025, 0.99)
                    : vm.withMemory(256L << 20));
    var drill = new Drill(world);
    drill.simulation.log.commitS = 0.025;
    drill.evacuate().pass(20);
    assertThat(drill.events(Event.Destroyed.class)).hasSize(28);
  }

  private static List<Host> hosts(Drill drill) {
    return drill.simulation.scene.world.site().hosts();
  }

  /** A few hosts with many small guests, so that a host's lease is often a sliver. */
  private static World crowdedHosts() {
    Site site =
        Drill.hall(GUESTS, vm -> vm.on("a" + number(vm.host()) % HOSTS).withMemory(512L << 20))
            .site();
    List<Host> few = site.hosts().stream().filter(host -> number(host.name()) < HOSTS).toList();
    return World.asGuessed(
        new Site(site.links(), site.limits(), site.evacuation(), few, site.vms(), List.of()));
  }

  private static int number(String host) {
    return Integer.parseInt(host.substring(1));
  }
}
