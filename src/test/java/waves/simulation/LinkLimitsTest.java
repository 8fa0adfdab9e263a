package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.simulation.Drill.ofLargeGuests;

import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.audit.evidence.Event;
import waves.control.proto.Command;
import waves.control.proto.SetBudget;
import waves.scheduler.view.StatusReader;
import waves.site.Units;
import waves.world.Fault;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.World;

/** Budgets and rooms bind every move, whatever it or its host is doing. */
class LinkLimitsTest {
  private static double carriedGbps(Drill drill, double spanS) {
    double before = drill.simulation.halls.links.carriedBytes();
    drill.pass(spanS);
    return (drill.simulation.halls.links.carriedBytes() - before) / spanS / Units.GBPS;
  }

  private static void budget(Drill drill, double gbps) {
    var budget = SetBudget.newBuilder().setLink("link").setBytesPerS(gbps * Units.GBPS);
    drill.ask(Command.newBuilder().setSetBudget(budget));
  }

  @Test
  void aLongFinalCopyKeepsToALoweredBudgetAndTakesItsRateBackAfterwards() {
    World calm = Drill.hall(1, _ -> ofLargeGuests(1).site().vms().getFirst().withLimits(40, 0));
    var busy = Map.of("vm0", Steps.constant(new GuestLoad(3000 * Units.MB, 16L << 30)));
    Drill drill =
        new Drill(new World(calm.site(), busy, calm.links(), calm.traffic(), calm.faults()));
    budget(drill.evacuate().untilSeen(Event.Stopped.class), 1);
    assertThat(carriedGbps(drill.pass(2), 2)).isBetween(0.5, 1.0);
    budget(drill, 28);
    assertThat(carriedGbps(drill.pass(2), 2)).isGreaterThan(9);
    assertThat(drill.finish().aborts()).isZero();
  }

  /** Simulated streams keep true time, so they show the rate that the agent was given. */
  @Test
  void aSourceWhoseClockGainsIsGivenThatMuchLess() {
    Drill drill = new Drill(ofLargeGuests(1)).evacuate();
    budget(drill, 5);
    double usualGbps = carriedGbps(drill.pass(5), 5);
    var source = new Fault.Target(Fault.Kind.AGENT, "a0");
    drill.simulation.injector.inject(
        new Fault(0, Fault.Action.CLOCK_DRIFT, source, 60, null, 0.05));
    assertThat(1.05 * carriedGbps(drill.pass(1), 10) / usualGbps).isBetween(0.98, 1.001);
  }

  @Test
  void aDeadSourceLeavesRoomForOthersAndIsNamed() {
    Drill drill = new Drill(ofLargeGuests(2), Policies.waves(Order.GRAPH), 0.03);
    drill.evacuate().pass(5).fault(Fault.Action.KILL, "a0", 500).pass(5);
    budget(drill, 1);
    assertThat(carriedGbps(drill.pass(5), 5)).isBetween(0.3, 1.0);
    assertThat(drill.look(StatusReader::snapshot).status().warnings())
        .anyMatch(warning -> warning.contains("waves resolve --host-off a0"));
  }
}
