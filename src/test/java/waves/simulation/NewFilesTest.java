package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;
import waves.planner.assessment.Assessment;
import waves.planner.work.Blocked;
import waves.scheduler.view.StatusReader;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;

/** A plan from new files goes by what the log will make of them. */
class NewFilesTest {
  private final World world = Drill.hall(2);
  private final Drill drill = new Drill(world);

  @Test
  void aCorrectedSizeIsBelievedAndAWrongOneIsNot() {
    Site tooSmall = withVm0(vm -> vm.withMemory(1L << 30));
    drill.survey(tooSmall);
    drill.pass(1);

    assertThat(plan(tooSmall).fits()).isFalse();
    assertThat(plan(withVm0(vm -> vm.withMemory(2L << 30))).fits()).isFalse();
    assertThat(plan(world.site()).fits()).isTrue();
  }

  @Test
  void aHostThatTheFilesWillCordonTakesNoVm() {
    drill.survey(world.site());
    for (String host : List.of("b0", "b1", "b2")) {
      drill.ask(
          Command.newBuilder().setCordon(Cordon.newBuilder().setHost(host).setCordoned(true)));
    }

    assertThat(plan(withB0As("r0")).fits()).isFalse();
    assertThat(plan(withB0As("another")).fits()).isTrue();
  }

  @Test
  void filesThatEndTheWordOnAHostSaySoEverywhere() {
    drill.survey(world.site());
    drill.fault(Fault.Action.KILL, "a1", 900).pass(10);
    drill.ask(Command.newBuilder().setResolveHostOff("a1"));
    Site changed = withVm0(vm -> vm.withLimits(1, 0));
    assertThat(drill.look(StatusReader::snapshot).status().hosts().off()).containsExactly("a1");

    assertThat(plan(world.site()).fits()).isTrue();
    assertThat(plan(changed).blocked()).extracting(Blocked::vm).containsExactly("vm1");

    Reply reply = drill.ask(Command.newBuilder().setSurvey(Inventories.encode(changed)));
    assertThat(reply.getMessage()).contains("a1 no longer counts as off", "vm1");
    assertThat(drill.look(StatusReader::snapshot).status().hosts().off()).isEmpty();
  }

  @Test
  void aHostThatTheFilesPutInARackToEmptyIsPlannedFor() {
    drill.survey(world.site());
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().addRacks("r2")));
    Site files =
        withVm0(vm -> vm.withColdMoveReason("has a GPU")).withHosts(hostsWith("a0", "a0", "r2"));

    var another = Evacuate.newBuilder().addRacks("r1").build();

    assertThat(drill.whatIf().evacuate(files, another).plan().blocked())
        .extracting(Blocked::vm)
        .containsExactly("vm0");
  }

  @ParameterizedTest
  @CsvSource({"r1, a2", "r2, a1"})
  void aMoveBackWhoseOwnHostIsClosedGoesPastTheRackThatWasEmptiedSince(String rack, String left) {
    drill.evacuate().pass(60);
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("a0").setCordoned(true)));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().addRacks(rack)));
    drill.ask(Command.newBuilder().setSetPaused(false));

    assertThat(drill.pass(60).look(reader -> reader.vm("vm0")).host()).isEqualTo(left);
  }

  @Test
  void aMoveThatIsAdmittedJustAsItJoinsAGroupDoesNotWaitForItsMatesForEver() {
    Drill dry = askingForVm1();
    double askedS = dry.simulation.scene.nowS();
    dry.until(() -> dry.events(Event.Receiving.class).size() == 2);
    double receivedAfterS = dry.simulation.scene.nowS() - askedS;

    for (int earlyMs = 2; earlyMs <= 14; earlyMs += 2) {
      Drill night = askingForVm1().pass(Math.max(0, receivedAfterS - earlyMs / 1e3));
      Site site = night.simulation.scene.world.site();
      Site grouped = site.withVms(site.vms().stream().map(Drill::inGroup).toList());
      night.ask(Command.newBuilder().setSurvey(Inventories.encode(grouped)));

      assertThat(night.pass(150).ledger().fleet().vmsLeft()).as("%d ms", earlyMs).isZero();
    }
  }

  @Test
  void aVmThatNoHypervisorListedKeepsItsRowWhenFilesDropIt() {
    Site site = withVm0(vm -> vm.withLimits(0.1, 0));
    SimulatedHypervisor a0 = drill.simulation.halls.host("a0").hypervisor;
    a0.delete("vm0");
    drill.pass(1).survey(site);
    drill.survey(site.withVms(site.vms().subList(1, 2)));
    assertThat(drill.ledger().fleet().find("vm0")).isNull();
    drill.simulation.log.replicas.forEach(SimulatedScheduler::takeSnapshot);
    drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 1).pass(5);
    a0.boot(site.vms().getFirst());

    assertThat(drill.pass(5).ledger().fleet().get("vm0").vm().maxDowntimeS())
        .as("its limit")
        .isEqualTo(0.1);
  }

  /** While vm0 is being copied. */
  private static Drill askingForVm1() {
    var night = new Drill(Drill.ofLargeGuests(2));
    night.simulation.begin(
        night.simulation.evacuation().mergeEvacuate(Evacuate.newBuilder().addHosts("a0").build()));
    night.untilSeen(Event.Sending.class);
    night.simulation.operator.ask(
        Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm1")), _ -> {});
    return night;
  }

  private Site withVm0(UnaryOperator<Vm> change) {
    List<Vm> vms = world.site().vms();
    return world.site().withVms(List.of(change.apply(vms.getFirst()), vms.getLast()));
  }

  private Site withB0As(String rack) {
    return world.site().withHosts(hostsWith("b0", "new", rack));
  }

  private List<Host> hostsWith(String changed, String name, String rack) {
    return world.site().hosts().stream()
        .map(host ->
            host.name().equals(changed)
                ? new Host(
                    name,
                    host.hall(),
                    rack,
                    host.memoryBytes(),
                    host.cores(),
                    host.migrationBytesPerS())
                : host)
        .toList();
  }

  private Assessment plan(Site files) {
    return drill.whatIf().ofHall(files);
  }

  @Test
  void aVmThatMayYetBeRevertedJoinsNoCancelledGroup() {
    var drill = new Drill(Drill.hall(2)).evacuate();
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().addVms("vm1")));
    drill.at(Fault.Step.RESUME, move -> drill.fault(Fault.Action.PAUSE, move.getDestination(), 10));
    drill.untilSeen(Event.Stopped.class).pass(1);
    var files =
        Command.newBuilder().setSurvey(Inventories.encode(Drill.hall(2, Drill::inGroup).site()));

    assertThat(drill.ask(files).getMessage()).contains("with vm1, which is cancelled");
    assertThat(drill.pass(20).ask(files).getResult()).isEqualTo(Reply.Result.ACCEPTED);
  }
}
