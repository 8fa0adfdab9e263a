package waves.simulation;

import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Exclude;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;
import waves.planner.assessment.Assessment;
import waves.scheduler.api.WhatIf;
import waves.site.Site;
import waves.site.Vm;

/** After any commands, the check before `evacuate` plans the very VMs that the log then moves. */
class PreviewAgreementTest {
  private static final int VMS = 5;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("preview.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theCheckPlansTheVmsThatBecomeDue(int seed) {
    var random = new Random(seed * 7919L);
    Site plain = Drill.hall(VMS).site();
    Drill drill = new Drill(Drill.hall(VMS));
    List<String> told = new ArrayList<>();
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(plain)));
    drill.pass(1);
    for (int i = random.nextInt(7); i > 0; i--) {
      Command.Builder command = command(random, plain, told);
      told.add(drill.ask(command).getResult().name());
      if (random.nextBoolean()) {
        told.add("a wait");
        drill.pass(random.nextBoolean() ? 5 : 60);
      }
    }
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.pass(2);

    Site files = files(random, plain, told);
    Evacuate.Builder request = evacuate(random);
    told.add("last " + request.getRacksList());
    WhatIf whatIf = drill.whatIf();
    Set<String> before = due(drill);
    Reply reply =
        drill.ask(
            Command.newBuilder().setEvacuate(request.setInventory(Inventories.encode(files))));

    Set<String> after = due(drill);
    if (reply.getResult() == Reply.Result.REFUSED) {
      assertThat(after).as("%s", told).isEqualTo(before);
      assertThatThrownBy(() -> whatIf.evacuate(request.build())).hasMessage(reply.getMessage());
    } else if (!whatIf.evacuate(request.build()).addsVms()) {
      assertThat(after).as("%s", told).isSubsetOf(before);
    } else {
      assertThat(planned(whatIf.evacuate(request.build()).plan())).as("%s", told).isEqualTo(after);
    }
  }

  private static Command.Builder command(Random random, Site plain, List<String> told) {
    String vm = "vm" + random.nextInt(VMS);
    var command = Command.newBuilder();
    switch (random.nextInt(7)) {
      case 0 -> command.setExclude(Exclude.newBuilder().addVms(vm).setExcluded(true));
      case 1 -> command.setExclude(Exclude.newBuilder().addVms(vm));
      case 2 -> command.setMove(MoveVms.newBuilder().addVms(vm));
      case 3 -> command.setMove(MoveVms.newBuilder().addVms(vm).setBack(true));
      case 4 -> command.setCancel(Cancel.newBuilder().addVms(vm));
      case 5 -> command.setEvacuate(evacuate(random));
      default -> {
        return command.setSurvey(Inventories.encode(files(random, plain, told)));
      }
    }
    told.add(command.toString().replaceAll("\\s+", " "));
    return command;
  }

  private static Evacuate.Builder evacuate(Random random) {
    int rack = random.nextInt(VMS + 1);
    return rack == VMS ? Evacuate.newBuilder() : Evacuate.newBuilder().addRacks("r" + rack);
  }

  /** They may leave VMs out, and put others in one group. */
  private static Site files(Random random, Site plain, List<String> told) {
    List<Vm> vms =
        plain.vms().stream()
            .filter(_ -> random.nextInt(6) > 0)
            .map(vm -> random.nextInt(3) == 0 ? Drill.inGroup(vm) : vm)
            .toList();
    told.add("files " + vms.stream().map(vm -> vm.name() + vm.affinityGroup()).toList());
    return plain.withVms(vms);
  }

  /** Those that are to leave the hall. */
  private static Set<String> due(Drill drill) {
    return drill.ledger().fleet().all().stream()
        .filter(vm -> vm.due() && vm.host().hall().equals("a"))
        .map(VmState::name)
        .collect(toCollection(TreeSet::new));
  }

  private static Set<String> planned(Assessment plan) {
    return Stream.concat(
            plan.waves().stream().flatMap(wave -> wave.moves().stream()).map(move -> move.vm()),
            plan.blocked().stream().map(blocked -> blocked.vm()))
        .collect(toCollection(TreeSet::new));
  }
}
