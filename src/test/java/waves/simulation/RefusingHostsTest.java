package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import waves.control.leader.impediments.Misfit;
import waves.planner.assessment.Assessment;
import waves.planner.work.Blocked;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.StatusReader;
import waves.site.Site;
import waves.world.World;

/** The plan and the night use only the destinations that can take a guest. */
class RefusingHostsTest {
  private static final Set<String> DESTINATIONS = Set.of("b0", "b1", "b2");

  @Test
  void guestsGoOnlyToTheHostThatHasWhatTheyNeed() {
    Drill drill = new Drill(Drill.hall(2));
    drill.survey(drill.simulation.scene.world.site());
    found(drill, lacking("b0", "b1"));
    drill.evacuate().pass(30);
    assertThat(drill.runs("vm0")).containsExactly("a0", "b2");
    assertThat(drill.runs("vm1")).containsExactly("a1", "b2");
  }

  @Test
  void aPlanDoesNotFitIfThatHostLacksTheRoom() {
    World world = Drill.ofLargeGuests(2);
    Site site = world.site();
    Drill drill = new Drill(world);
    assertThat(drill.survey(site).fits()).isTrue();
    found(drill, lacking("b0", "b1"));
    Assessment plan = drill.survey(site);
    assertThat(plan.blocked())
        .extracting(Blocked::reason)
        .singleElement()
        .asString()
        .contains("bridge br7");
  }

  @Test
  void aGuestThatNoHostCanTakeIsBlockedWithoutAnAttemptUntilOneIsMended() {
    Drill drill = new Drill(Drill.hall(2));
    drill.survey(drill.simulation.scene.world.site());
    found(drill, lacking("b0", "b1", "b2"));
    var known = drill.evacuate().pass(60).look(StatusReader::snapshot);
    assertThat(known.status().hosts().failing()).isEmpty();
    assertThat(known.vms())
        .allSatisfy(vm -> {
          assertThat(vm.state()).isEqualTo(VmStatus.State.BLOCKED);
          assertThat(vm.reason()).contains("b0 cannot, as it has no bridge br7");
          assertThat(vm.attempts()).isZero();
        });
    found(drill, lacking("b0", "b2"));
    assertThat(drill.pass(30).runs("vm0")).containsExactly("a0", "b1");
  }

  private static Misfit lacking(String... hosts) {
    SortedMap<String, String> objections = new TreeMap<>();
    List.of(hosts).forEach(host -> objections.put(host, "it has no bridge br7"));
    return new Misfit("bridge br7", Map.of("vm0", "a0", "vm1", "a1"), objections);
  }

  private static void found(Drill drill, Misfit misfit) {
    Replica leader = requireNonNull(drill.simulation.log.leader());
    requireNonNull(leader.core())
        .read(
            view ->
                view.orElseThrow()
                    .foundMisfits(List.of(misfit), _ -> DESTINATIONS, true, leader.node.nowS()),
            leader.node.nowS());
    drill.pass(1);
  }
}
