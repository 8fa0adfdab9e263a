package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.leader.LeaderView;
import waves.scheduler.api.Status;
import waves.scheduler.view.StatusCache;
import waves.scheduler.view.StatusSnapshot;
import waves.site.Host;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;

/** What a leader keeps of the hosts between reads is what it would find by reading them all. */
class KeptHostFactsTest {
  private static final int READS = 400;

  private int readsWithStrays;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void whileGuestsMoveComeAndGo(long seed) {
    World world = Drill.hall(8);
    List<Host> hosts = world.site().hosts();
    List<Vm> known = world.site().vms();
    List<Vm> newcomers = Drill.hall(16).site().vms().subList(known.size(), 16);
    Drill drill = new Drill(world).evacuate().pass(3);
    var random = new Random(seed);
    for (int i = 0; i < READS; i++) {
      String host = hosts.get(random.nextInt(hosts.size())).name();
      Vm vm = (random.nextBoolean() ? known : newcomers).get(random.nextInt(known.size()));
      SimulatedHypervisor hypervisor = drill.simulation.halls.host(host).hypervisor;
      switch (random.nextInt(12)) {
        case 0, 1 -> {
          if (drill.ledger().attempts().ofVm(vm.name()).isEmpty()) {
            hypervisor.boot(vm);
          }
        }
        case 2 -> hosts.forEach(one -> drill.simulation.halls.host(one.name()).shutDown(vm.name()));
        case 3 -> drill.fault(Fault.Action.CUT_OUT, host, random.nextDouble(2));
        default -> {}
      }
      var _ =
          drill.pass(random.nextDouble(0.1)).view(view -> compare(drill, view), core -> core::read);
    }
    assertThat(readsWithStrays).isPositive();
  }

  private boolean compare(Drill drill, LeaderView view) {
    SimulatedScheduler leader = requireNonNull(drill.simulation.log.leader());
    StatusSnapshot kept = drill.simulation.operator.reader(leader, view).snapshot();
    StatusSnapshot fresh = new StatusCache("").reader(view, leader.epochMs()).snapshot();
    Status.Hosts summary = kept.status().hosts();
    assertThat(summary).isEqualTo(fresh.status().hosts());
    assertThat(kept.hosts()).isEqualTo(fresh.hosts());
    assertThat(kept.status().state()).isEqualTo(fresh.status().state());
    readsWithStrays += summary.strays().isEmpty() ? 0 : 1;
    return true;
  }
}
