package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.MoveVms;
import waves.control.proto.SetSchedule;
import waves.control.proto.SteerDrain;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;
import waves.site.Units;
import waves.world.World;

/** A drain sends its guests to any hall that it names, and to no other. */
class DrainHallsTest {
  private static Site withHallC(Site two) {
    var third = new Host("c0", "c", "r0", 64L << 30, 16, 25 * Units.GBPS);
    Stream<Link> links =
        Stream.of("a", "b").map(hall -> new Link(hall + "-c", hall, "c", 40 * Units.GBPS, 0));
    return two.withHosts(Stream.concat(two.hosts().stream(), Stream.of(third)).toList())
        .withLinks(Stream.concat(two.links().stream(), links).toList());
  }

  @Test
  void aMoveBackIntoAHallThatTheDrainDoesNotNameWaitsForTheStart() {
    Drill drill = new Drill(World.asGuessed(withHallC(Drill.hall(1).site()))).evacuate().pass(20);
    String across = drill.runs("vm0").getLast();
    long startMs = Scene.EPOCH_MS + Math.round(1e3 * (drill.simulation.scene.nowS() + 60));
    drill.ask(
        Command.newBuilder().setSetSchedule(SetSchedule.newBuilder().setStartEpochMs(startMs)));
    drill.ask(
        Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts(across).addToHalls("c")));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));

    assertThat(drill.pass(50).runs("vm0")).containsExactly("a0", across, "c0");
    assertThat(drill.pass(50).runs("vm0")).containsExactly("a0", across, "c0", "a0");
    drill.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainOfAWholeHallThatNamesItUsesAHostThatItHasGivenBack(boolean grouped) {
    World world = Drill.hall(2, vm -> grouped ? Drill.inGroup(vm) : vm);
    var drill = new Drill(world);
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    for (String host : List.of("b0", "b1", "b2")) {
      drill.ask(
          Command.newBuilder().setCordon(Cordon.newBuilder().setHost(host).setCordoned(true)));
    }
    drill.ask(
        Command.newBuilder()
            .setDrain(AskDrain.newBuilder().setHall("a").addToHalls("a").addToHalls("b")));
    drill.pass(20).ask(Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setDone("a2")));

    assertThat(drill.pass(30).runs("vm0")).containsExactly("a0", "a2");
    assertThat(drill.runs("vm1")).containsExactly("a1", "a2");
  }

  @Test
  void soDoesAMemberThatIsToJoinAMateThere() {
    Site site =
        withHallC(
            Drill.hall(
                    2,
                    vm ->
                        Drill.inGroup(
                            vm.name().equals("vm0")
                                ? vm
                                : vm.on("b0").withColdMoveReason("it has a GPU")))
                .site()
                .withEvacuation(new Evacuation("a", List.of("b", "c"), 3600.0, null)));
    var drill = new Drill(World.asGuessed(site));
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(site)));
    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("c0").setCordoned(true)));
    drill.ask(
        Command.newBuilder()
            .setDrain(AskDrain.newBuilder().setHall("b").addToHalls("b").addToHalls("c")));
    drill.pass(20).ask(Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setDone("b2")));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0")));

    assertThat(drill.pass(30).runs("vm0")).containsExactly("a0", "b2");
  }
}
