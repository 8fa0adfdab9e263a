package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.GIB;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.host;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.vm;
import static waves.control.ledger.LedgerFixture.with;
import static waves.control.ledger.LedgerFixture.without;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.AllowStaging;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.Reconcile;
import waves.control.proto.Revert;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Site;

/** What is asked of a VM that turns up on another host, or in another group. */
class TurningUpTest {
  @Test
  void aMoveBackThatNeverLandedStillStands() {
    var log = LedgerFixture.surveyed(SITE);
    log.move("lone", false);
    log.cross("lone", "b1", false);
    log.move("lone", true);
    long attempt = log.admit("lone", "a1", false);
    log.commit(attempt);
    long incarnation = log.ledger.agent("a1").getIncarnation();
    log.apply(
        Entry.newBuilder()
            .setRevert(
                Revert.newBuilder().setAttempt(attempt).setIncarnation(incarnation).setGone(true)));
    log.settle(attempt, "a1", "b1");
    assertThat(log.get("lone").present()).isFalse();
    assertThat(Inbound.of(log.ledger).returning()).isNotNull();

    log.list("b1", row("lone"));
    assertThat(log.get("lone").due()).isTrue();
    log.cross("lone", "a1", false);
    assertThat(Inbound.of(log.ledger).returning()).isNull();
  }

  @Test
  void aNewMemberOfAGroupThatWasAskedBackKeepsOffTheHostsEmptiedSince() {
    Site site = with(SITE, vm("resident", "b2", "", ""));
    var log = LedgerFixture.surveyed(site);
    log.move("lone", false);
    log.cross("lone", "b1", false);
    log.move("lone", true);
    assertAccepted(log.evacuate(Evacuate.newBuilder().addHosts("a2")));

    assertAccepted(
        log.survey(with(with(site, vm("resident", "b2", "web", "")), vm("lone", "a1", "web", ""))));
    assertThat(log.get("resident").due()).isTrue();
    assertThat(log.get("resident").vm().rules().emptiedHosts()).containsExactly("a2");
  }

  @Test
  void aGroupThatOnceWentOutAndBackLeavesAHostThatFilesPutInARackToEmpty() {
    Site site = with(SITE, new Host("a3", "old", "emptied", 64 * GIB, 16, 1e9));
    var log = LedgerFixture.surveyed(site);
    assertAccepted(
        log.command(
            Command.newBuilder()
                .setAllowStaging(AllowStaging.newBuilder().setGroup("db").setAllowed(true))));
    log.move("db1", false);
    log.cross("db1", "b1", true);
    log.cross("db2", "b2", true);
    log.move("db1", true);
    log.cross("db1", "a1", true);
    log.cross("db2", "a2", true);
    assertAccepted(log.evacuate(Evacuate.newBuilder().addRacks("emptied")));

    assertAccepted(log.survey(with(site, new Host("a2", "old", "emptied", 64 * GIB, 16, 1e9))));
    assertThat(log.get("db2").due()).isTrue();
    assertThat(log.get("db1").due()).isTrue();
  }

  @Test
  void aMemberThatIsFoundInAThirdHallIsLeftThereUntilItComesBack() {
    Site site = with(SITE, host("c1", "third"));
    var log = LedgerFixture.surveyed(site);
    log.restart("c1");
    log.move("db1", false);
    log.list("a2", row("spare"));
    log.list("c1", row("db2"));
    assertThat(log.hostOf("db2")).isEqualTo("c1");
    assertThat(log.get("db2").due()).isFalse();
    assertThat(log.get("db1").due()).isTrue();

    log.list("c1");
    log.list("a2", row("spare"), row("db2"));
    assertThat(log.get("db2").due()).isTrue();
  }

  @Test
  void aMoveBackThatRestsInAThirdHallReservesTheHallUntilItIsCancelled() {
    var log = LedgerFixture.surveyed(with(SITE, host("c1", "third")));
    log.restart("c1");
    log.move("lone", false);
    log.cross("lone", "b1", false);
    log.move("lone", true);
    log.list("b1");
    log.list("c1", row("lone"));
    assertThat(Inbound.of(log.ledger).returning()).isEqualTo(log.get("lone"));

    assertAccepted(log.cancel("lone"));
    assertThat(Inbound.of(log.ledger).returning()).isNull();
  }

  @Test
  void aVmIsAskedForOnceFilesPutItsHostInTheHallToEmpty() {
    Site site = with(SITE, vm("resident", "b2", "", ""));
    var log = LedgerFixture.surveyed(site);
    assertAccepted(log.evacuate(Evacuate.newBuilder()));
    assertAccepted(log.survey(with(site, host("b2", "old"))));
    assertThat(log.get("resident").due()).isTrue();
  }

  @Test
  void aDroppedRowComesBackWithTheStricterLimitsOfLaterFiles() {
    var late = vm("late", "b1", "", "others");
    var log = LedgerFixture.surveyed(with(SITE, late));
    assertAccepted(log.survey(SITE));
    var strict = new Limits(0.7, 1e10, 1e9, 0.2, 0, 600, 4, false);
    assertAccepted(
        log.survey(
            new Site(
                SITE.links(), strict, SITE.evacuation(), SITE.hosts(), SITE.vms(), List.of())));
    log.list("b1", late);
    assertThat(log.get("late").vm().spreadGroup()).isEqualTo("others");
    assertThat(log.get("late").vm().maxThrottle()).isZero();
    assertThat(log.get("late").vm().maxDowntimeS()).isEqualTo(0.2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVmThatWasOnceMovedBackLeavesARackToEmptyInWhichItIsRestarted(boolean movedSince) {
    var log =
        LedgerFixture.surveyed(with(SITE, new Host("a2", "old", "emptied", 64 * GIB, 16, 1e9)));
    Runnable evacuate = () -> log.evacuate(Evacuate.newBuilder().addRacks("emptied"));
    if (movedSince) {
      evacuate.run();
    }
    log.move("lone", false);
    log.cross("lone", "b1", false);
    log.move("lone", true);
    log.cross("lone", "a1", false);
    if (!movedSince) {
      evacuate.run();
    }
    log.list("a1", row("db1"));
    log.list("a2", row("db2"), row("spare"), row("lone"));
    assertThat(log.get("lone").due()).isTrue();
  }

  @Test
  void aMemberThatTurnsUpDoesNotUndoItsGroupsMoveBack() {
    var log = new LedgerFixture();
    log.move("db1", true);
    assertAccepted(log.survey(with(SITE, vm("db3", "a2", "db", ""))));
    assertThat(List.of("db1", "db2", "db3")).noneMatch(vm -> log.get(vm).due());
  }

  @Test
  void aMemberThatOnlyFilesBringBackDoesNotMoveItsGroupDuringAPause() {
    Site site = with(SITE, row("db2").on("b2"));
    var log = LedgerFixture.surveyed(site);
    log.apply(Entry.newBuilder().setReconcile(Reconcile.newBuilder().setHost("a1").addSeen("db1")));
    log.list("b2", row("db2"));
    log.command(Command.newBuilder().setResolveHostOff("b2"));
    log.command(Command.newBuilder().setSetPaused(true));
    log.evacuate(without(site, "spare"));
    log.restart("b2");
    assertThat(log.ledger.holds(log.get("db1"), log.nowMs())).isTrue();
    log.list("b2", row("db2"));
    assertThat(log.ledger.holds(log.get("db1"), log.nowMs())).isFalse();
  }
}
