package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.vm;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AllowStaging;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;
import waves.site.Vm;

/** The leave to stage a group, and the room that a staged group keeps. */
class StagingTest {
  private final LedgerFixture log = LedgerFixture.surveyed(SITE);

  StagingTest() {
    log.command(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setAllowStaging(true)));
  }

  @Test
  void anEvacuationsLeaveOutlastsLaterInventories() {
    log.command(
        Command.newBuilder().setSurvey(Inventories.encode(SITE.withVms(SITE.vms().subList(0, 3)))));
    log.evacuate(SITE);
    assertThat(log.admit("db1", "b1", true)).isPositive();
  }

  @Test
  void itEndsWithTheEvacuation() {
    log.command(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    log.evacuate(SITE);
    assertThat(log.admit("db1", "b1", true)).isZero();
  }

  @Test
  void itIsTakenBackForAllGroupsOrForNone() {
    Reply one =
        log.command(Command.newBuilder().setAllowStaging(AllowStaging.newBuilder().setGroup("db")));
    assertThat(one.getMessage()).contains("waves staging --all --undo");
    log.command(
        Command.newBuilder().setAllowStaging(AllowStaging.newBuilder().setEverything(true)));
    assertThat(log.admit("db1", "b1", true)).isZero();
  }

  @Test
  void aSplitGroupKeepsItsRoomAtTheSource() {
    List<Vm> vms = new ArrayList<>(SITE.vms());
    vms.add(vm("guest", "b2", "", ""));
    log.evacuate(SITE.withVms(vms));
    long attempt = log.admit("db1", "b1", true);
    log.commit(attempt);
    log.settle(attempt, "b1", "a1");
    log.command(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("guest").setBack(true)));
    assertThat(log.admit("guest", "a1", false)).isZero();
    log.apply(Entry.newBuilder().setRetreat("db"));
    assertThat(log.admit("db1", "a1", true)).isPositive();
  }
}
