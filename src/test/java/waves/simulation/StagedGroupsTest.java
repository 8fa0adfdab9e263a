package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.MoveVms;
import waves.control.proto.SetVmLimits;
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
}
