package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;
import waves.site.Site;
import waves.site.Vm;
import waves.world.World;

/** Files bring back a member of a group, or a host, that the cluster had lost. */
class ReturningMembersTest {
  @Test
  void aMemberThatFilesListAgainDoesNotUndoItsMatesMoveBack() {
    World world = Drill.hall(2, Drill::inGroup);
    var drill = new Drill(world).evacuate();
    drill.ask(Command.newBuilder().setSetPaused(true));
    Runnable powerOn = drill.pass(1).simulation.injector.cutPower("a1");
    drill.pass(10).ask(Command.newBuilder().setResolveHostOff("a1"));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    drill.ask(Command.newBuilder().setSetPaused(false));

    for (int time = 0; time < 2; time++) {
      survey(drill, without("a1", world.site().withVms(world.site().vms().subList(0, 1))));
      survey(drill, world.site());
      drill.ask(Command.newBuilder().setResolveHostOff("a1"));
    }
    powerOn.run();

    assertThat(drill.pass(700).runs("vm0")).as("the hosts of vm0").containsExactly("a0");
  }

  @Test
  void aDeadMemberThatFilesListInTheOtherHallStartsNoCopyInAPause() {
    World world = Drill.hall(2, vm -> Drill.inGroup(vm.name().equals("vm1") ? vm.on("b1") : vm));
    var listingsAreSlow = new AtomicBoolean();
    var drill =
        new Drill(
            world,
            Spoilt.agents(_ ->
                (method, _, passOn) ->
                    method.equals("list") && listingsAreSlow.get() ? null : passOn.get()));
    drill.survey(world.site());
    Runnable powerOn = drill.simulation.injector.cutPower("b1");
    drill.pass(10).ask(Command.newBuilder().setResolveHostOff("b1"));
    drill.ask(Command.newBuilder().setSetPaused(true));

    List<Vm> changed = world.site().vms().stream().map(vm -> vm.withLimits(1, 0)).toList();
    survey(drill, world.site().withVms(changed));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0")));
    listingsAreSlow.set(true);
    powerOn.run();

    assertThat(drill.pass(60).events(Event.Receiving.class)).as("the copies").isEmpty();
  }

  @Test
  void noGroupMovesBackTowardsAMemberThatOnlyFilesSayRuns() {
    World world = Drill.hall(3, vm -> vm.name().equals("vm2") ? vm : Drill.inGroup(vm));
    var drill = new Drill(world);
    drill.survey(world.site());
    drill.simulation.injector.cutPower("a1");
    drill.pass(10).ask(Command.newBuilder().setResolveHostOff("a1"));
    drill.simulation.begin(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0")));
    drill.until(() -> drill.runs("vm0").size() == 2).pass(5);

    List<Vm> changed = world.site().vms().stream().map(vm -> vm.withLimits(1, 0)).toList();
    survey(drill, world.site().withVms(changed));

    assertThat(drill.ledger().fleet().isSplit("group")).isTrue();
    assertThat(drill.pass(700).runs("vm0")).as("the hosts of vm0").hasSize(2);
  }

  @Test
  void filesMayListAHostAgainWhileAGroupThatLeftItAwaitsAMember() {
    World world = Drill.groupToStage();
    Site site = world.site();
    var drill = new Drill(world).evacuate();
    drill.until(
        () -> site.vms().stream().filter(vm -> drill.runs(vm.name()).size() == 1).count() == 1);
    Vm last =
        site.vms().stream()
            .filter(vm -> drill.runs(vm.name()).getLast().equals(vm.host()))
            .findAny()
            .orElseThrow();
    drill.simulation.halls.host(last.host()).shutDown(last.name());
    String left = last.host().equals("a0") ? "a1" : "a0";
    drill.simulation.injector.cutPower(left);
    drill.pass(10).ask(Command.newBuilder().setResolveHostOff(left));
    Site fresh =
        site.withVms(
            site.vms().stream().map(vm -> vm.on(drill.runs(vm.name()).getLast())).toList());

    survey(drill, without(left, fresh));
    survey(drill, fresh);
  }

  private static Site without(String name, Site site) {
    return site.withHosts(site.hosts().stream().filter(host -> !host.name().equals(name)).toList());
  }

  private static void survey(Drill drill, Site site) {
    Reply reply = drill.ask(Command.newBuilder().setSurvey(Inventories.encode(site)));
    assertThat(reply.getResult()).as(reply.getMessage()).isEqualTo(Reply.Result.ACCEPTED);
  }
}
