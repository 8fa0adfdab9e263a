package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.simulation.PlanAndNightTest.stored;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.audit.Summary;
import waves.planner.Assessment;
import waves.planner.Backlog;
import waves.planner.Blocked;
import waves.planner.SeedForecast;
import waves.world.World;

/** What "Fits" says of a hall with exact inputs and no faults is true. */
class TrueFitTest {
  private static Assessment fromFiles(World world, double preparedS) {
    Backlog work = Backlog.of(world.site(), Scene.EPOCH_MS);
    return Assessment.of(SeedForecast.after(preparedS, work, Map.of()), Map.of(), Map.of());
  }

  @ParameterizedTest
  @CsvSource({
    "headers-on-a-slow-store, 100",
    "slow-disk-behind-other-seeds, 0",
    "preparation-leaves-whole-disks, 600",
    "last-seed-before-a-long-move, 0",
    "second-plan-deals-halls-worse, 0",
    "slow-host-starved-by-its-rack, 0",
    "vm-makes-way-among-halls, 0",
    "room-that-only-a-search-finds, 0"
  })
  void aHallThatFitsIsEmptiedWithinItsDoubt(String hall, double preparedS) throws Exception {
    World world = stored(hall);
    Assessment plan = fromFiles(world, preparedS);
    assertThat(plan.fits()).isTrue();
    var drill = new Drill(world);
    if (preparedS > 0) {
      drill.simulation.prepare(preparedS, _ -> {});
    }
    Summary night = drill.evacuate().finish();
    assertThat(night.blocked()).isEmpty();
    assertThat(night.timeS()).isLessThan(plan.timeS() + plan.doubtS());
  }

  @Test
  void guestsThatNeedNearlyAWholeStreamGainLittleOnWhatOthersLeave() throws Exception {
    World world = stored("guests-near-their-streams-rate");
    assertThat(new Drill(world).evacuate().finish().timeS())
        .isLessThan(1.08 * fromFiles(world, 0).timeS());
  }

  @ParameterizedTest
  @CsvSource({"compressed-group-writes-its-disks", "throttled-group-writes-its-disks"})
  void whatShrinksAGroupsWritesToMemoryIsNotCountedOnForItsDisks(String hall) throws Exception {
    assertThat(fromFiles(stored(hall), 0).blocked())
        .extracting(Blocked::cause)
        .containsOnly(Blocked.Cause.WRITES_TOO_FAST);
  }

  @Test
  void noChatterIsBlamedForWhatDisksTake() throws Exception {
    assertThat(fromFiles(stored("silent-guests-with-disks"), 0).binds())
        .isNotEmpty()
        .noneMatch(bind -> bind.contains("chatter"));
  }

  @Test
  void aPlanNamesWhatItCouldNotCheck() {
    World world = Drill.hall(1);
    assertThat(fromFiles(world, 0).unchecked())
        .anyMatch(what -> what.contains("on 3 of 3 hosts"))
        .anyMatch(what -> what.contains("huge pages"))
        .anyMatch(what -> what.contains("saved images"));
    assertThat(uncheckedWhereAllAreAskedBut("b1"))
        .anyMatch(what -> what.contains("on 1 of 3 hosts such as b1"));
    assertThat(uncheckedWhereAllAreAskedBut("a1")).noneMatch(what -> what.contains("hosts"));
  }

  private static List<String> uncheckedWhereAllAreAskedBut(String bare) {
    World world = Drill.hall(1);
    return new Drill(
            world, Spoilt.listings((host, listing) -> listing.setTellsNeeds(!host.equals(bare))))
        .survey(world.site())
        .unchecked();
  }
}
