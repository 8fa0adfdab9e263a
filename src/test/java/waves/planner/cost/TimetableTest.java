package waves.planner.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static waves.planner.cost.FinalCopy.Length.LONGEST;
import static waves.planner.cost.FinalCopy.Length.MIDDLE;
import static waves.planner.cost.FinalCopy.Length.SHORT;
import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.planner.cost.Timetable.Layout;
import waves.planner.model.Encoding;
import waves.planner.model.PauseBudget;
import waves.planner.model.RemainingPreCopy;
import waves.planner.model.WireRate;
import waves.planner.model.Writes;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Vm;

/** The timetable, and the final copy that a group is held for. Streams carry 1,250 MB/s. */
class TimetableTest {
  private static final Limits LIMITS = Limits.usual(100 * GBPS);
  private static final CostModel COSTS = new CostModel(LIMITS, new Encoding(1), 0);
  private static final double WINDOW_S = PauseBudget.copyS(0.3);
  private static final double MEMORY = 8 * GIB;

  private final Resources resources = new Resources();

  /** Each on its own hosts, or all from one that has 10 Gbps. */
  private List<Timetable.Member> members(List<Writes> writes, boolean oneHost) {
    List<Timetable.Member> members = new ArrayList<>();
    for (int i = 0; i < writes.size(); i++) {
      var from = new Host(oneHost ? "a" : "a" + i, "a", "r" + i, 1L << 40, 64, 10 * GBPS);
      var to = new Host("b" + i, "b", "r" + i, 1L << 40, 64, 25 * GBPS);
      var vm =
          new Vm("vm" + i, from.name(), 8L << 30, 2, "", "g", "", 0.3, 0, null, null, List.of());
      RemainingPreCopy copy =
          RemainingPreCopy.of(vm, writes.get(i))
              .on(new RemainingPreCopy.Terms(writes.size(), WINDOW_S, 0, false));
      ResourceCosts ports = resources.between(from, to, LIMITS);
      members.add(new Timetable.Member(copy, ports, ports));
    }
    return members;
  }

  private static FinalCopy finalCopy(List<Timetable.Member> members, double megabytesPerS) {
    List<FinalCopy.Writer> writers =
        members.stream().map(m -> new FinalCopy.Writer(m.copy().writes(), m.ports())).toList();
    return FinalCopy.of(writers, WINDOW_S, COSTS, new WireRate(megabytesPerS * MB));
  }

  private static Layout lay(List<Timetable.Member> members, double megabytesPerS, CostModel costs) {
    var room = new WireRate(megabytesPerS * MB);
    return Timetable.lay(members, finalCopy(members, megabytesPerS), costs, room);
  }

  @Test
  void idleGuestsTakeAsLongAsTheirMemoryOnTheWire() {
    List<Timetable.Member> members = members(Collections.nCopies(6, Writes.IDLE), false);
    Layout layout = lay(members, 2500, new CostModel(LIMITS, new Encoding(0.9), 0));
    assertThat(layout.bytes().bytes()).isCloseTo(6 * MEMORY / 0.9, withinPercentage(0.1));
    assertThat(layout.timeS()).isCloseTo(6 * MEMORY / 0.9 / (2500 * MB), withinPercentage(0.1));
  }

  @Test
  void aHostThatHoldsTheWholeGroupSetsItsFlow() {
    Layout layout = lay(members(Collections.nCopies(4, Writes.IDLE), true), 3500, COSTS);
    assertThat(layout.flow().bytesPerS()).isCloseTo(1250 * MB, withinPercentage(0.1));
    assertThat(layout.timeS()).isCloseTo(4 * MEMORY / (1250 * MB), withinPercentage(0.1));
  }

  @Test
  void aLargeBusyHotSetStartsLastAndOneThatFillsAnywayBeforeIt() {
    List<Writes> writes =
        List.of(
            new Writes(100 * MB, MEMORY), new Writes(200 * MB, 50 * MB), new Writes(MB, MEMORY));
    List<Timetable.Slot> slots = lay(members(writes, false), 1250, COSTS).slots();
    assertThat(slots.get(0).leadS()).isLessThan(slots.get(1).leadS());
    assertThat(slots.get(0).leadS()).isLessThan(slots.get(2).leadS());
  }

  @Test
  void theFinalCopyIsLongOnlyWhereSomethingCannotHoldTheGroupForAShortOne() {
    List<Writes> writes = Collections.nCopies(4, new Writes(500 * MB, 50 * MB));
    assertThat(finalCopy(members(writes, false), 3500).length()).isEqualTo(SHORT);
    assertThat(finalCopy(members(writes, false), 1500).length()).isEqualTo(MIDDLE);
    FinalCopy onOneHost = finalCopy(members(writes, true), 3500);
    assertThat(onOneHost.length()).isEqualTo(LONGEST);
    assertThat(4 * onOneHost.holdRate(writes.getFirst(), COSTS.encoding()).bytesPerS())
        .isLessThan(1250 * MB);
  }
}
