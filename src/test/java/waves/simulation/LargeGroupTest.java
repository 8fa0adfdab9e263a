package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import waves.audit.Summary;
import waves.site.Vm;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.World;

/** What it costs to commit a group at once, when the link holds only a few of its members. */
class LargeGroupTest {
  private static Summary night(
      int members, IntToDoubleFunction megabytesPerS, IntToDoubleFunction hotGib) {
    return night(Drill::inGroup, members, megabytesPerS, hotGib);
  }

  private static Summary night(
      UnaryOperator<Vm> change,
      int members,
      IntToDoubleFunction megabytesPerS,
      IntToDoubleFunction hotGib) {
    World world = Drill.hall(members, change);
    Map<String, Steps<GuestLoad>> guests = new HashMap<>();
    for (int i = 0; i < members; i++) {
      long hotBytes = Math.round(hotGib.applyAsDouble(i) * GIB);
      guests.put(
          "vm" + i, Steps.constant(new GuestLoad(megabytesPerS.applyAsDouble(i) * MB, hotBytes)));
    }
    var busy = new World(world.site(), guests, world.links(), world.traffic(), world.faults());
    Summary summary = new Drill(busy).evacuate().finish();
    assertThat(summary.moved()).isEqualTo(members);
    assertThat(summary.aborts()).isZero();
    return summary;
  }

  /** It sends 1.28 with a timetable that leaves out catching up. */
  @Test
  void theLastPlacesGoToThoseThatGainFromThem() {
    Summary summary = night(100, i -> i % 5 == 0 ? 120 : 9, i -> i % 5 == 0 ? 0.3 + i % 3 : 3);
    assertThat(summary.bytesRatio()).isLessThan(1.26);
    assertThat(summary.throttleS()).isZero();
  }

  /** It sends more if the last members are all given rate as soon as their time has come. */
  @Test
  void aGroupThatWritesAllThatTheLinkCanHoldCatchesUpInTurn() {
    Summary summary = night(100, i -> 2 * Math.pow(1.044, i), i -> 0.2 + i % 7 * 0.5);
    assertThat(summary.bytesRatio()).isLessThan(1.405);
  }

  /** Throttling them all for the last two minutes takes over 9,000 seconds, and saves nothing. */
  @Test
  void parkedMembersWhoseHotSetsAreFullAreNotThrottled() {
    Summary summary = night(250, i -> i % 3 == 0 ? 100 : 2, i -> i % 3 == 0 ? 1 : 2);
    assertThat(summary.throttleS()).isLessThan(2000);
  }

  /** It never commits if the calm members' least rates take all that holding the others leaves. */
  @Test
  void calmMembersLeaveRateForBusyOnesThatMayNotBeThrottled() {
    Summary summary =
        night(
            vm -> Drill.inGroup(vm).withLimits(0.3, 0),
            60,
            i -> i < 3 ? 1000 : i == 3 ? 415 : 1,
            i -> i < 3 ? 2 : i == 3 ? 0.07 : 1);
    assertThat(summary.bytesRatio()).isLessThan(1.15);
  }
}
