package waves.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.planner.model.Writes;
import waves.planner.placement.PlacementTest;
import waves.planner.work.Blocked;

/** Destinations whose racks' uplinks set the end of the night. */
class ThinRacksTest {
  /** A large rack, and a small one that holds 40 VMs of 16 GiB. */
  private static Hall unlikeRacks() {
    Hall hall = Hall.of(20, 0);
    hall.thinRack("b-large", 10, 640);
    hall.thinRack("b-small", 2, 320);
    return hall;
  }

  private static Hall likeRacks() {
    Hall hall = Hall.of(20, 0);
    hall.thinRack("b-one", 8, 256);
    hall.thinRack("b-two", 8, 256);
    return hall;
  }

  private static void addBusyAndCalm(Hall hall) {
    for (int i = 0; i < 200; i++) {
      hall.addWriter((i % 5 == 0 ? "busy" : "calm") + i, "a" + i % 20, "", i % 5 == 0 ? 400 : 5, 0);
    }
  }

  private static List<String> inSmallRack(Plan plan) {
    return plan.destinations().keySet().stream()
        .filter(vm -> plan.destinations().getOrDefault(vm, "").startsWith("b-small"))
        .toList();
  }

  @Test
  void aSmallRackIsFilledToTheBrimWithTheBusiestWriters() {
    Hall hall = unlikeRacks();
    addBusyAndCalm(hall);
    assertThat(inSmallRack(hall.plan())).hasSize(40).allMatch(vm -> vm.startsWith("busy"));
  }

  @Test
  void aVmThatFitsNowhereCostsTheOthersNothing() {
    Hall hall = unlikeRacks();
    hall.add("giant", "a0", 700, "");
    addBusyAndCalm(hall);
    Plan plan = hall.plan();
    assertThat(plan.blocked()).extracting(Blocked::vm).containsExactly("giant");
    assertThat(inSmallRack(plan)).hasSize(40).allMatch(vm -> vm.startsWith("busy"));
    PlacementTest.assertWithinRoom(hall.site(), plan.destinations()::get);
  }

  @Test
  void roomThatAVmTooLargeForItsHostsLeavesInASmallRackGoesToOthers() {
    Hall hall = unlikeRacks();
    hall.add("giant", "a0", 400, "");
    hall.measured.put("giant", new Writes(400 * MB, 400 * GIB));
    IntStream.range(0, 200).forEach(i -> hall.addWriter("vm" + i, "a" + i % 20, "", 5, 0));
    assertThat(inSmallRack(hall.plan())).hasSize(40);
  }

  @Test
  void aSmallRackTakesNoMoreOfAGroupsWritesThanItCarries() {
    Hall hall = unlikeRacks();
    IntStream.range(0, 180).forEach(i -> hall.addWriter("vm" + i, "a" + i % 20, "", 5, 0));
    IntStream.range(0, 20).forEach(i -> hall.addWriter("member" + i, "a" + i, "group", 120, 0));
    Plan plan = hall.plan();
    assertThat(plan.blocked()).isEmpty();
    assertThat(inSmallRack(plan)).filteredOn(vm -> vm.startsWith("member")).hasSizeBetween(10, 12);
  }

  @Test
  void likeRacksShareEveryGroupEvenly() {
    Hall hall = likeRacks();
    IntStream.range(0, 200)
        .forEach(i -> hall.addWriter("vm" + i, "a" + i % 20, "g" + i / 10, 10 + i % 7, 0));
    Plan plan = hall.plan();
    assertThat(plan.units())
        .hasSize(20)
        .allSatisfy(unit ->
            assertThat(unit.vms())
                .filteredOn(
                    vm -> plan.destinations().getOrDefault(vm.name(), "").startsWith("b-one"))
                .hasSizeBetween(4, 6));
  }

  @Test
  void oneFuriousMemberDoesNotDriveItsCalmMatesIntoOneRack() {
    Hall hall = likeRacks();
    IntStream.range(0, 160).forEach(i -> hall.addWriter("vm" + i, "a" + i % 20, "", 5, 0));
    IntStream.range(0, 40)
        .forEach(i -> hall.addWriter("member" + i, "a" + i % 20, "group", i == 0 ? 1500 : 5, 0.99));
    assertThat(hall.plan().destinations().entrySet())
        .filteredOn(to -> to.getKey().startsWith("member") && to.getValue().startsWith("b-one"))
        .hasSizeBetween(17, 23);
  }

  @Test
  void groupsDoNotStartEarlyForTheirMembersInASmallRack() {
    Hall hall = unlikeRacks();
    IntStream.range(0, 300)
        .forEach(i -> hall.addWriter("vm" + i, "a" + i % 20, "g" + i / 10, 10, 0));
    Plan plan = hall.plan();
    assertThat(plan.units())
        .allMatch(unit -> unit.endS() - unit.startS() < 0.1 * plan.forecast().timeS());
  }
}
