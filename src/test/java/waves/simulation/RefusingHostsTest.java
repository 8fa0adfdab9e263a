package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import waves.control.leader.impediments.Misfit;
import waves.planner.assessment.Assessment;
import waves.planner.cost.Exclusives;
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

  @Test
  void guestsThatClaimOnePortAreGivenDifferentHosts() {
    Drill drill = new Drill(Drill.hall(3));
    drill.survey(drill.simulation.scene.world.site());
    found(drill, lacking("b0"));
    found(drill, claiming("vm0", "vm1", "vm2"));
    drill.evacuate().pass(60);
    assertThat(Stream.of("vm0", "vm1", "vm2").map(vm -> drill.runs(vm).getLast()))
        .containsExactlyInAnyOrderElementsOf(DESTINATIONS);
    assertThat(drill.runs("vm2")).endsWith("b0");
  }

  @Test
  void guestsThatClaimOnePortDoNotFitOneHostAndTheSecondIsNeverTried() {
    Drill drill = new Drill(Drill.hall(2));
    Site site = drill.simulation.scene.world.site();
    drill.survey(site);
    found(drill, lacking("b0", "b1"));
    found(drill, claiming("vm0", "vm1"));
    assertThat(drill.survey(site).blocked())
        .extracting(Blocked::reason)
        .singleElement()
        .asString()
        .contains("another guest that has TCP port 5911");
    assertThat(drill.evacuate().pass(60).look(StatusReader::snapshot).vms())
        .extracting(VmStatus::state, VmStatus::attempts)
        .containsExactlyInAnyOrder(
            tuple(VmStatus.State.MOVED, 1), tuple(VmStatus.State.BLOCKED, 0));
  }

  @Test
  void pinnedCpusCountThoughTheFilesLackThem() {
    Drill drill = new Drill(Drill.hall(2));
    Site site = drill.simulation.scene.world.site();
    drill.survey(site);
    found(
        drill,
        new Exclusives(
            Map.of(),
            Map.of("vm0", "cpus=4", "vm1", "cpus=4"),
            Map.of("b0", "cpus=0", "b1", "cpus=3", "b2", "cpus=6")));
    assertThat(drill.survey(site).blocked())
        .extracting(Blocked::reason)
        .singleElement()
        .asString()
        .contains("dedicated cpus=4");
  }

  private static Misfit lacking(String... hosts) {
    SortedMap<String, String> objections = new TreeMap<>();
    List.of(hosts).forEach(host -> objections.put(host, "it has no bridge br7"));
    return new Misfit("bridge br7", Map.of("vm0", "a0", "vm1", "a1"), objections);
  }

  private static Exclusives claiming(String... vms) {
    return new Exclusives(
        Maps.toMap(List.of(vms), _ -> List.of("TCP port 5911")), Map.of(), Map.of());
  }

  private static void found(Drill drill, Exclusives exclusives) {
    SimulatedScheduler leader = requireNonNull(drill.simulation.log.leader());
    requireNonNull(leader.core())
        .read(view -> view.orElseThrow().foundExclusives(exclusives), leader.node.nowS());
    drill.pass(1);
  }

  private static void found(Drill drill, Misfit misfit) {
    SimulatedScheduler leader = requireNonNull(drill.simulation.log.leader());
    requireNonNull(leader.core())
        .read(
            view ->
                view.orElseThrow()
                    .foundMisfits(List.of(misfit), _ -> DESTINATIONS, true, leader.node.nowS()),
            leader.node.nowS());
    drill.pass(1);
  }
}
