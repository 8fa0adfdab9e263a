package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.planner.assessment.Assessment;
import waves.planner.work.Blocked;
import waves.scheduler.api.WhatIf;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.World;

/** A drain takes vm1 and vm2 from the hall c into the hall a, whose night goes to the host b0. */
class ArrivalsTest {
  private static Host host(String name, long gib) {
    return new Host(name, name.substring(0, 1), name, gib << 30, 64, 25 * Units.GBPS);
  }

  private static Drill draining(long targetGib, int atOnce) {
    return draining(targetGib, atOnce, UnaryOperator.identity());
  }

  private static Drill draining(long targetGib, int atOnce, UnaryOperator<Vm> change) {
    Site site =
        Drill.hall(
                3,
                vm ->
                    vm.host().equals("a0")
                        ? vm
                        : change
                            .apply(vm)
                            .on(vm.host().replace('a', 'c'))
                            .withDisks(new VmDisks("", 1L << 30, 0.0)))
            .site()
            .withHosts(List.of(host("a0", 64), host("b0", targetGib), host("c1", 8), host("c2", 8)))
            .withLinks(
                List.of(
                    new Link("link", "a", "b", 40 * Units.GBPS, 0),
                    new Link("far", "a", "c", 10 * Units.GBPS, 0)));
    var drill = new Drill(World.asGuessed(site));
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(site)));
    var drain = AskDrain.newBuilder().setName("in").addHosts("c1").addHosts("c2").addToHalls("a");
    drill.pass(5).ask(Command.newBuilder().setDrain(drain.setAtOnce(atOnce)));
    return drill.pass(3);
  }

  private static Evacuate later(Drill drill) {
    return Evacuate.newBuilder().setStartEpochMs(drill.whatIf().copy().epochMs() + 600_000).build();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aScheduledNightDoesNotFitIfThoseThatAreStillToArriveHaveNoRoom(int atOnce) {
    Drill drill = draining(10, atOnce);
    WhatIf.Result night = drill.whatIf().evacuate(later(drill));

    assertThat(night.fit().fits()).isFalse();
    assertThat(night.plan().blocked())
        .extracting(Blocked::cause)
        .containsExactly(Blocked.Cause.NO_ROOM);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void guestsThatCannotMoveInDoNotCount(int atOnce) {
    Drill drill =
        draining(
            10,
            atOnce,
            vm ->
                vm.name().equals("vm1") ? vm.withColdMoveReason("a GPU") : vm.withLimits(0.01, 0));
    Assessment plan = drill.whatIf().evacuate(later(drill)).plan();

    assertThat(plan.blocked()).isEmpty();
    assertThat(plan.vms()).isOne();
  }

  @Test
  void itsPlanIsTheSameBeforeAndAfterTheyArrive() {
    Drill drill = draining(64, 0);
    Evacuate night = later(drill);
    Assessment before = drill.whatIf().evacuate(night).plan();
    drill.ask(Command.newBuilder().setEvacuate(night));
    Assessment after = drill.pass(120).whatIf().evacuate(night).plan();

    assertThat(drill.runs("vm2")).containsExactly("c2", "a0");
    assertThat(List.of(before, after))
        .allMatch(plan -> plan.fits() && plan.vms() == 3 && plan.diskBytes() >= 2L << 30);
  }

  @Test
  void aNightThatBeginsAtOnceClosesItsHallToThem() {
    assertThat(draining(10, 0).whatIf().evacuate(Evacuate.getDefaultInstance()).plan().vms())
        .isEqualTo(1);
  }
}
