package waves.simulation;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.ledger.Inventories;
import waves.control.ledger.Tracked;
import waves.control.proto.Attempt;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;
import waves.control.proto.SetVmLimits;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Fault;

/** Whatever happens while a staged group is split, it is whole again in time. */
class StagedGroupsTest {
  private static Drill split() {
    var drill = new Drill(Drill.groupToStage()).evacuate();
    return drill.until(() -> drill.ledger().fleet().isSplit("group"));
  }

  @Test
  void aPauseLongerThanTheSplitLimitLetsItFinish() {
    Drill drill = split();
    drill.ask(Command.newBuilder().setSetPaused(true));
    Summary summary = drill.pass(700).finish();
    assertThat(summary.moved()).isEqualTo(5);
    assertThat(summary.stagedGroups()).isEqualTo(1);
    assertThat(summary.throttleS()).isZero();
  }

  @Test
  void aCancelLetsItFinish() {
    Drill drill = split();
    var reply = drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    assertThat(reply.getContinuingList()).isNotEmpty();
    assertThat(drill.finish().moved()).isEqualTo(5);
  }

  @Test
  void itMovesBackWhenAMemberCopiesButCanNeverBeStopped() {
    Drill drill = split();
    String last = drill.events(Event.Sending.class).getLast().vm();
    var limits = SetVmLimits.newBuilder().setVm(last);
    drill.ask(Command.newBuilder().setSetVmLimits(limits.setMaxDowntimeS(0.001)));
    drill.pass(1500).ask(Command.newBuilder().setSetVmLimits(limits.setMaxDowntimeS(0.3)));
    Summary summary = drill.finish();
    assertThat(summary.moved()).isEqualTo(5);
    assertThat(summary.longestSplitS()).isLessThan(600);
  }

  @Test
  void itTurnsRoundTooWhenItStallsOnItsWayHome() {
    var drill = new Drill(Drill.groupToStage()).evacuate();
    drill.until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(5);
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    drill.until(() -> drill.ledger().fleet().isSplit("group"));
    String last = drill.events(Event.Sending.class).getLast().host();
    drill.fault(Fault.Action.KILL, last, 900).pass(600);
    assertThat(drill.ledger().fleet().isSplit("group")).isFalse();
  }

  @Test
  void itMovesBackWhenAMemberCannotFollowAndCrossesOnceItCan() {
    Drill drill = split();
    String last = drill.events(Event.Sending.class).getLast().host();
    drill.fault(Fault.Action.KILL, last, 900).pass(800);
    assertThat(drill.ledger().fleet().vmsLeft()).isEqualTo(5);
    Summary summary = drill.finish();
    assertThat(summary.moved()).isEqualTo(5);
    assertThat(summary.longestSplitS()).isLessThan(600);
  }

  @Test
  void noCordonOrSurveyClosesItsWayBack() {
    Drill drill = split();
    String last = drill.events(Event.Sending.class).getLast().host();
    drill.fault(Fault.Action.KILL, last, 900).pass(20);
    Site site = drill.simulation.scene.world.site();
    Site now = site.withVms(drill.ledger().fleet().all().stream().map(Tracked::vm).toList());
    for (Vm vm : site.vms()) {
      assertThat(cordon(drill, vm.host(), true).getMessage()).contains("group group is split");
    }
    assertThat(cordon(drill, "a5", true).getResult()).isEqualTo(Reply.Result.ACCEPTED);
    Set<String> used = now.vms().stream().map(Vm::host).collect(toSet());
    List<Host> kept =
        site.hosts().stream().filter(h -> h.hall().equals("b") || used.contains(h.name())).toList();
    assertThat(survey(drill, now.withHosts(kept)).getResult()).isEqualTo(Reply.Result.REFUSED);
    assertThat(survey(drill, now).getResult()).isEqualTo(Reply.Result.ACCEPTED);

    assertThat(drill.pass(780).ledger().fleet().vmsLeft()).isEqualTo(5);
    assertThat(drill.finish().longestSplitS()).isLessThan(600);
  }

  @Test
  void itIsNotSplitWhileACordonClosesItsWayBack() {
    var drill = new Drill(Drill.groupToStage()).evacuate();
    drill.until(() -> drill.ledger().attempts().all().stream().anyMatch(Attempt::getStaged));
    cordon(drill, "a3", true);
    assertThat(drill.pass(120).ledger().fleet().vmsLeft()).isEqualTo(5);
    assertThat(drill.look(reader -> reader.vm("vm0")).fix()).isEqualTo("waves cordon --undo a3");
    cordon(drill, "a3", false);
    assertThat(drill.finish().moved()).isEqualTo(5);
  }

  private static Reply cordon(Drill drill, String host, boolean on) {
    return drill.ask(
        Command.newBuilder().setCordon(Cordon.newBuilder().setHost(host).setCordoned(on)));
  }

  private static Reply survey(Drill drill, Site site) {
    return drill.ask(Command.newBuilder().setSurvey(Inventories.encode(site)));
  }
}
