package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.GIB;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.assertRefused;
import static waves.control.ledger.LedgerFixture.host;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.vm;
import static waves.control.ledger.LedgerFixture.with;
import static waves.control.ledger.LedgerFixture.without;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.Join;
import waves.control.proto.Joined;
import waves.control.proto.Proof;
import waves.control.proto.SetVmLimits;
import waves.site.Host;
import waves.site.Link;
import waves.site.Moment;
import waves.site.Site;
import waves.site.VmRules;

/** A split group keeps a way back, and that never leads into a rack that was called safe. */
class TurningBackTest {
  private final LedgerFixture log = LedgerFixture.surveyed(SITE);

  private void split() {
    log.evacuate(Evacuate.newBuilder().setAllowStaging(true));
    log.cross("db1", "b1", true);
  }

  @Test
  void aMemberThatIsBootedAgainKeepsItsWayBackOnlyIfItsGroupWasSplitMeanwhile() {
    log.survey(with(SITE, vm("spare", "a2", "db", "")));
    split();
    log.cross("spare", "b2", true);
    log.list("b1");
    log.list("b1", row("db1"));
    assertThat(log.get("db1").journey().getLeftHost()).isEqualTo("a1");

    log.list("b1");
    log.list("b2");
    assertThat(Inbound.of(log.ledger).groupByHost()).containsEntry("a1", "db");
    log.pass(600_000);
    log.apply(Entry.newBuilder().setProof(Proof.getDefaultInstance()));
    log.list("b1", row("db1"));
    assertThat(log.get("db1").journey().getLeftHost()).isEmpty();
  }

  @Test
  void aGroupKeepsItsWayBackThroughTheRebootOfAMember() {
    split();
    log.list("a2", row("spare"));
    assertAccepted(log.survey(with(SITE, row("lone").withLimits(0.4, 0))));
    assertThat(Inbound.of(LedgerSnapshots.restore(LedgerSnapshots.take(log.ledger))).groupByHost())
        .containsEntry("a1", "db");

    log.list("a2", row("spare"), row("db2"));
    assertThat(log.ledger.fleet().isCrossing("db")).isTrue();
  }

  @Test
  void itGivesThatUpOnceTheMemberRunsBesideTheOthers() {
    split();
    log.list("a2", row("spare"));
    log.list("b2", row("db2"));
    assertThat(Inbound.of(log.ledger)).isEqualTo(Inbound.NONE);
  }

  @Test
  void filesDoNotEndItsCompressionByLeavingOutARow() {
    split();
    assertRefused(log.survey(without(SITE, "db2")), "db is split", "leave out db2", "compressed");
    assertRefused(log.survey(without(SITE, "db1")), "db is split", "leave out db1", "compressed");
  }

  @Test
  void pastItsLimitFilesMaySlowItButNotEndItsCompression() {
    log.survey(files("link", 5e9, true));
    split();
    log.pass(700_000);
    assertRefused(log.survey(files("link", 5e9, false)), "db is split", "compression");
    assertAccepted(log.survey(files("link", 4e9, true)));
  }

  @Test
  void pastItsLimitALinkIsRenamedOnlyOnceTheAgentsKnowTheName() {
    advertise("link");
    split();
    log.pass(700_000);
    assertRefused(log.survey(files("other", 5e9, true)), "db is split", "b2 has no address");
    advertise("other");
    assertAccepted(log.survey(files("other", 5e9, true)));
  }

  private void advertise(String link) {
    Join.Builder join =
        Join.newBuilder()
            .setFollows(log.ledger.agent("b2").getIncarnation())
            .putAddresses(link, "192.0.2.1:7000");
    log.apply(Entry.newBuilder().setJoined(Joined.newBuilder().setHost("b2").setJoin(join)));
  }

  private static Site files(String link, double bytesPerS, boolean compression) {
    return new Site(
        List.of(new Link(link, "old", "new", bytesPerS, 0)),
        SITE.limits().withCompression(compression),
        SITE.evacuation(),
        SITE.hosts(),
        SITE.vms(),
        List.of());
  }

  @Test
  void filesDoNotChangeWhoIsInASplitGroup() {
    split();
    log.cross("spare", "b2", false);
    assertRefused(log.survey(with(SITE, vm("spare", "a2", "db", ""))), "db is split", "add spare");
    assertRefused(log.survey(with(SITE, vm("db1", "a1", "", "apart"))), "take db1 out");
  }

  @Test
  void nothingClosesItsWayBack() {
    split();
    VmRules later = VmRules.NONE.withWindow(Moment.after(7_200), null);
    VmRules sooner = VmRules.NONE.withWindow(null, Moment.after(60));
    assertRefused(log.survey(with(SITE, row("db2").withRules(later))), "window");
    assertRefused(log.survey(with(SITE, row("db1").withRules(sooner))), "window");
    assertRefused(
        log.survey(with(SITE, row("db1").withColdMoveReason("licence"))), "cannot move live");
    assertRefused(log.survey(with(SITE, row("db1").withLimits(0.001, 0))), "pause");
    assertRefused(log.survey(with(SITE, host("a1", "old").withMemory(6 * GIB))), "no room");
    var limits = SetVmLimits.newBuilder().setVm("db1").setMaxDowntimeS(0.001);
    assertRefused(log.command(Command.newBuilder().setSetVmLimits(limits)), "pause");
    assertAccepted(
        log.survey(
            with(SITE, row("db2").withRules(VmRules.NONE.withWindow(Moment.after(1), null)))));
  }

  @Test
  void aMemberThatRunsAgainHasNoClaimOnAHostThatItLeftBeforeThisSplit() {
    Site roomy = with(SITE, host("a2", "old").withMemory(16 * GIB));
    log.survey(with(with(roomy, host("a3", "old")), vm("lone", "a3", "db", "")));
    log.restart("a3");
    log.evacuate(Evacuate.newBuilder().setAllowStaging(true));
    log.cross("lone", "b1", true);
    log.list("b1");
    log.pass(600_000);
    log.apply(Entry.newBuilder().setProof(Proof.getDefaultInstance()));
    assertThat(Inbound.of(log.ledger)).isEqualTo(Inbound.NONE);
    log.cross("db1", "b1", true);
    log.list("b1", row("db1"), row("lone"));
    log.apply(Entry.newBuilder().setRetreat("db"));
    assertThat(log.admit("lone", "a3", true)).isZero();
    assertThat(log.admit("db1", "a1", true)).isNotZero();
  }

  @Test
  void aGuestThatTurnsUpInAnEmptyRackDoesNotOpenIt() {
    log.evacuate(Evacuate.newBuilder().setAllowStaging(true));
    log.survey(with(SITE, new Host("a3", "old", "other", 8 * GIB, 8, 3e9)));
    log.restart("a3");
    log.cross("db1", "b1", true);
    log.list("a3", vm("late", "a3", "", ""));
    log.apply(Entry.newBuilder().setRetreat("db"));
    assertThat(log.admit("db1", "a3", true)).isZero();
  }

  @Test
  void aHostThatFilesAddToASafeRackTakesNoVmThatWasAskedBackBefore() {
    log.move("lone", false);
    log.cross("lone", "b1", false);
    log.move("lone", true);
    for (String host : List.of("a1", "a2")) {
      log.command(
          Command.newBuilder().setCordon(Cordon.newBuilder().setHost(host).setCordoned(true)));
    }
    log.restart("a3");
    assertThat(log.survey(with(SITE, host("a3", "old"))).getMessage()).contains("a3", "cordoned");
    assertThat(log.admit("lone", "a3", false)).isZero();
  }

  @Test
  void aSplitGroupThatWasAskedBackCanTurnRoundAgain() {
    split();
    log.move("db1", true);
    log.apply(Entry.newBuilder().setRetreat("db"));
    log.cross("db2", "b2", true);
    assertThat(log.ledger.fleet().isSplit("db")).isFalse();
  }
}
