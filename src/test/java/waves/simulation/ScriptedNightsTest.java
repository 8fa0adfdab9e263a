package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import waves.audit.Audit;
import waves.audit.RunEvidence;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.MoveVms;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Site;
import waves.world.Script;
import waves.world.World;

class ScriptedNightsTest {
  private static Drill playing(
      World world, List<Script.Churn> churn, List<String> notes, ScriptedCommand... commands) {
    var drill = new Drill(world.withScript(new Script(churn, List.of())));
    drill.simulation.script(List.of(commands), notes::add);
    return drill;
  }

  private static ScriptedCommand drain(
      double atS, int atOnce, @Nullable Double backAfterS, String... hosts) {
    return DrainDraw.at(
        atS,
        Command.newBuilder()
            .setDrain(AskDrain.newBuilder().addAllHosts(List.of(hosts)).setAtOnce(atOnce)),
        backAfterS);
  }

  private static Script.Churn create(double atS, String vm, String host, long gib) {
    return new Script.Churn(atS, vm, host, gib << 30, 1);
  }

  @Test
  void aNewVmGoesWhereThereIsRoomAndNothingWasCalledSafeOrEmpty() {
    List<Script.Churn> churn =
        List.of(
            create(0, "early", "a0", 1),
            create(0, "huge", "b0", 65),
            Script.Churn.delete(1, "vm1"),
            create(200, "late", "a0", 1),
            create(200, "diverted", "b0", 1));
    List<String> notes = new ArrayList<>();
    Drill drill =
        playing(
                Drill.hall(2),
                churn,
                notes,
                drain(20, 0, null, "b0"),
                drain(210, 0, null, "nowhere"))
            .evacuate();

    assertThat(drill.finish().moved()).isEqualTo(2);
    assertThat(drill.events(Event.Created.class))
        .extracting(one -> one.vm() + " " + one.host())
        .containsExactly("early a0", "diverted b1");
    assertThat(drill.runs("vm1")).containsExactly("a1");
    assertThat(notes).singleElement().asString().contains("was refused", "nowhere");
  }

  @Test
  void noVmIsCreatedOnAHostThatHasNoPower() {
    Drill drill = playing(Drill.hall(1), List.of(create(1, "new", "b0", 1)), new ArrayList<>());
    var _ = drill.evacuate().simulation.injector.cutPower("b0");

    assertThat(drill.pass(2).runs("new")).containsExactly("b1");
  }

  @Test
  void aSiteWithNoEvacuationRunsItsDrainsAndEachHostWaitsForItsProgram() {
    World hall = Drill.hall(2);
    World world = hall.withSite(hall.site().withEvacuation(Evacuation.NONE));
    Simulation simulation =
        playing(world, List.of(), new ArrayList<>(), drain(5, 1, 900.0, "a0", "a1")).simulation;
    List<Event> evidence = simulation.run((_, _) -> {});
    Summary summary = Audit.judge(new RunEvidence(world, List.of(evidence)));

    assertThat(summary.findings()).isEmpty();
    assertThat(summary.drains())
        .singleElement()
        .satisfies(drain -> {
          assertThat(drain.firstByteS()).isBetween(5.0, 7.0);
          assertThat(drain.doneS()).isBetween(905.0, 940.0);
        });
    assertThat(simulation.scene.nightS()).isGreaterThan(1805);
  }

  @Test
  void theAuditCatchesACopyThatIsMadeOnAnEmptyHost() {
    Drill drill =
        playing(Drill.hall(2), List.of(), new ArrayList<>(), drain(1, 0, null, "b2"))
            .evacuate()
            .pass(30);
    drill
        .simulation
        .halls
        .host("b2")
        .hypervisor
        .receive(Attempt.newBuilder().setVm("vm0").build(), 1 << 30);

    assertThat(drill.judge().findings().get("safe-racks"))
        .anyMatch(one -> one.contains("called b2 empty"));
  }

  @Test
  void aDrainDoesNotKeepASplitGroupInAHallThatIsEmptied() {
    Site site =
        Drill.hall(2, vm -> Drill.inGroup(vm.name().equals("vm1") ? vm.on("b0") : vm)).site();
    var drill = new Drill(World.asGuessed(site));
    drill.survey(site);
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("b0").addToHalls("a")));
    drill.evacuate();
    drill.ask(Command.newBuilder().setSetPaused(false));
    assertThat(drill.pass(60).runs("vm0").getLast()).startsWith("b");
  }

  @Test
  void aGroupLeavesAHallThatIsDrainedWholeThoughItIsNamedAsATarget() {
    World hall = Drill.hall(2, Drill::inGroup);
    var drill = new Drill(hall.withSite(hall.site().withEvacuation(Evacuation.NONE)));
    drill.simulation.begin(
        Command.newBuilder().setSurvey(Inventories.encode(drill.simulation.scene.world.site())));
    AskDrain.Builder drain = AskDrain.newBuilder().setHall("a").addToHalls("a");
    drill.ask(Command.newBuilder().setDrain(drain.clone().addToHalls("b")));
    assertThat(drill.ask(Command.newBuilder().setDrain(drain.setName("nowhere"))).getMessage())
        .contains("every host of a is to be empty");

    assertThat(drill.finish().drains().getFirst().moved()).isEqualTo(2);
  }

  @Test
  void aPauseHoldsAMoveWithinAHallThoughItsGroupIsSplit() {
    var drill =
        new Drill(Drill.hall(2, vm -> Drill.inGroup(vm.name().equals("vm1") ? vm.on("b1") : vm)));
    drill.simulation.begin(
        Command.newBuilder().setSurvey(Inventories.encode(drill.simulation.scene.world.site())));
    drill.pass(30).ask(Command.newBuilder().setSetPaused(true));
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("b1")));
    assertThat(drill.pass(30).events(Event.Receiving.class)).isEmpty();

    drill.ask(Command.newBuilder().setSetPaused(false));
    assertThat(drill.pass(30).runs("vm1")).hasSize(2);
  }

  @Test
  void aSplitGroupThatCannotGoOnTurnsBackToHostsThatADrainHasOut() {
    Drill drill = new Drill(Drill.groupToStage()).evacuate();
    drill.until(() -> drill.events(Event.Running.class).size() > 5);
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().setHall("a")));
    for (int i = 0; i <= 5; i++) {
      drill.ask(
          Command.newBuilder().setCordon(Cordon.newBuilder().setHost("b" + i).setCordoned(true)));
    }

    assertThat(drill.finish().moved()).isZero();
  }

  @Test
  void aHostThatFilesAddToADrainedRackComesCordonedWhileAVmIsAskedBack() {
    Drill drill = new Drill(Drill.hall(1)).evacuate().pass(30);
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0")));
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    assertThat(drill.lookAtRacks().status().racks().safe()).containsExactly("r0");

    Site site = drill.simulation.scene.world.site();
    List<Host> hosts = new ArrayList<>(site.hosts());
    hosts.add(new Host("added", "a", "r0", 64L << 30, 16, 1e9));
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(site.withHosts(hosts))));
    assertThat(drill.ledger().controls().cordoned()).containsExactly("added");
  }
}
