package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.KnownBug;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.StatusReader;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;

/** What the operator is told of VMs that stop, are deleted or were never seen. */
class AbsentVmsTest {
  private static Status status(Drill drill) {
    return drill.look(StatusReader::snapshot).status();
  }

  @Test
  void aGroupIsBlockedByAMemberThatNoAgentHasSeenUntilItIsSaidToBeGone() {
    World world = Drill.hall(1, Drill::inGroup);
    Vm member = world.site().vms().getFirst();
    Vm unseen =
        new Vm(
            "db", "a1", 1 << 30, 1, "", member.affinityGroup(), "", 0.3, 0, null, null, List.of());
    Site files = world.site().withVms(List.of(member, unseen));
    var drill = new Drill(world);
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(files)));
    assertThat(drill.survey(files).blocked()).hasSize(2);

    drill.ask(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));
    assertThat(status(drill.pass(900)).blocked())
        .extracting(VmStatus::fix)
        .containsExactly("waves resolve --gone db");
    assertThat(drill.ledger().events().blocked()).containsExactly("vm0");

    drill.ask(Command.newBuilder().setResolveGone("db"));
    assertThat(drill.pass(30).runs("vm0").getLast()).startsWith("b");
  }

  @Test
  void aDeletedVmLeavesStatusAndOneThatEndedAfterItsMoveStays() {
    var drill = new Drill(Drill.hall(2)).evacuate().pass(30);
    drill.simulation.halls.host(drill.runs("vm0").getLast()).shutDown("vm0");
    drill.pass(300).simulation.halls.host(drill.runs("vm1").getLast()).shutDown("vm1");
    assertThat(status(drill.pass(30)).vms().gone()).isEqualTo(2);
    assertThat(status(drill).vms().lost()).as("not the one that its tenant ended").isOne();
    assertThat(status(drill.pass(120)).gone()).extracting(VmStatus::vm).containsExactly("vm0");

    drill.ask(Command.newBuilder().setResolveGone("vm0"));
    assertThat(status(drill).vms().gone()).isZero();
  }

  @Test
  void noMateTakesTheHostOfASpreadVmThatIsDownForLong() {
    World world =
        Drill.hall(
            2,
            vm ->
                new Vm(
                    vm.name(),
                    vm.name().equals("vm1") ? "b0" : vm.host(),
                    vm.memoryBytes(),
                    2,
                    "",
                    "",
                    "dns",
                    0.3,
                    0.99,
                    null,
                    null,
                    List.of()));
    var drill =
        new Drill(world.withSite(world.site().withHosts(world.site().hosts().subList(0, 4))));
    drill.evacuate().pass(5).simulation.halls.host("b0").shutDown("vm1");

    assertThat(drill.pass(400).look(reader -> reader.vm("vm0")).fix())
        .isEqualTo("waves resolve --gone vm1");
    drill.ask(Command.newBuilder().setResolveGone("vm1"));
    assertThat(drill.pass(60).runs("vm0")).containsExactly("a0", "b0");
  }

  @Test
  @KnownBug(value = "broken-spread-rule-is-not-named", failsWith = "the hosts of its mate")
  void noGroupLeavesAMemberThatIsDownForLong() {
    var drill = new Drill(Drill.hall(2, vm -> Drill.inGroup(vm).withMemory(48L << 30)));
    drill.evacuate().pass(5).simulation.halls.host("a1").shutDown("vm1");

    assertThat(drill.pass(300).runs("vm0")).as("the hosts of its mate").containsExactly("a0");
  }

  @Test
  void aGroupGoesToItsDrainsOtherHallIfItsOnlyRoomAtHomeIsSilent() {
    World world = Drill.hall(1, Drill::inGroup);
    var drill = new Drill(world);
    drill.survey(world.site());
    drill
        .fault(Fault.Action.KILL, "a1", 900)
        .simulation
        .begin(
            Command.newBuilder()
                .setDrain(AskDrain.newBuilder().addHosts("a0").addToHalls("a").addToHalls("b")));

    assertThat(drill.pass(120).runs("vm0").getLast()).as("the member's host").startsWith("b");
  }
}
