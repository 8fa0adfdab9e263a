package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Exclude;
import waves.control.proto.MoveVms;
import waves.report.Notice;
import waves.report.Report;
import waves.report.Report.Tone;
import waves.report.VmRow;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.StatusReader;
import waves.scheduler.view.StatusSnapshot;
import waves.world.Fault;
import waves.world.World;
import waves.world.generate.Generator;

/** {@code status}, {@code why} and the page say the same of one moment. */
class SameAnswersTest {
  @Test
  void eachVmHasOneReasonInEveryViewAllNight() {
    Set<String> reasons = new HashSet<>();
    for (World world : List.of(Generator.hall(60, 1), Drill.groupToStage())) {
      var drill = new Drill(world).evacuate();
      for (int step = 0; step < 60; step++) {
        reasons.addAll(drill.look(SameAnswersTest::compareViews));
        drill.pass(step < 20 ? 0.2 : 3);
      }
    }
    assertThat(reasons)
        .as("the dispatcher's word on one VM")
        .anyMatch(text -> text.startsWith("It"));
  }

  /** Returns the reasons for which VMs wait. */
  private static List<String> compareViews(StatusReader reader) {
    StatusSnapshot snapshot = reader.snapshot();
    Map<String, VmRow> page =
        snapshot.report().vms().stream().collect(Collectors.toMap(VmRow::vm, row -> row));
    for (VmStatus vm : snapshot.vms()) {
      assertThat(reader.vm(vm.vm())).isEqualTo(vm);
      if (vm.state() == VmStatus.State.WAITING) {
        assertThat(page.get(vm.vm())).extracting(VmRow::reason).asString().startsWith(vm.reason());
      }
    }
    Map<String, Integer> listed =
        snapshot.vms(VmStatus.State.WAITING).stream()
            .collect(Collectors.toMap(VmStatus::reason, _ -> 1, Integer::sum));
    assertThat(listed)
        .isEqualTo(
            snapshot.status().waiting().stream()
                .collect(Collectors.toMap(Status.Waiting::reason, Status.Waiting::vms)));
    return List.copyOf(listed.keySet());
  }

  @Test
  void thePageIsNotGreenWhileVmsWillKeepTheHallFromEmptying() {
    var drill = new Drill(Drill.hall(30)).evacuate().pass(10);
    assertThat(report(drill).heading().tone()).isEqualTo(Tone.GOOD);
    List<VmStatus> waiting = drill.look(StatusReader::snapshot).vms(VmStatus.State.WAITING);
    String moved = drill.look(StatusReader::snapshot).vms(VmStatus.State.MOVED).getFirst().vm();
    var exclude = Exclude.newBuilder().addVms(waiting.getFirst().vm()).setExcluded(true);
    drill.ask(Command.newBuilder().setExclude(exclude));
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().addVms(waiting.getLast().vm())));
    var back = MoveVms.newBuilder().addVms(moved).setBack(true).setFirst(true);
    drill.ask(Command.newBuilder().setMove(back));
    assertThat(report(drill).heading().verdict()).contains("1 VM moving back");

    drill.until(() -> !drill.ledger().fleet().get(moved).due()).pass(1);
    Report report = report(drill);
    assertThat(report.heading().tone()).isEqualTo(Tone.WARNING);
    assertThat(report.heading().verdict())
        .isEqualTo("On time; 1 VM cancelled; 2 VMs to stay in the hall");
    assertThat(report.notices())
        .extracting(Notice::label)
        .containsExactlyInAnyOrder("excluded", "cancelled", "returned");
  }

  @Test
  void behindASilentHostThePageHasTheEarliestFinishOfStatus() {
    var drill = new Drill(Drill.hall(30)).evacuate().pass(5);
    String host = drill.look(StatusReader::snapshot).vms(VmStatus.State.WAITING).getLast().host();
    StatusSnapshot snapshot =
        drill.fault(Fault.Action.KILL, host, 900).pass(8).look(StatusReader::snapshot);
    Report.Heading page = snapshot.report().heading();
    assertThat(page.finishS()).isNull();
    assertThat(snapshot.status().earliestFinishEpochMs())
        .isEqualTo(
            requireNonNull(page.zeroEpochMs())
                + Math.round(1000 * requireNonNull(page.earliestFinishS())));
  }

  private static Report report(Drill drill) {
    return drill.look(StatusReader::snapshot).report();
  }
}
