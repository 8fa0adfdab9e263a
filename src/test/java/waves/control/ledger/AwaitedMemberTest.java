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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.Proof;
import waves.control.proto.Reply;
import waves.control.proto.SetBudget;
import waves.control.proto.SplitState;
import waves.site.Host;
import waves.site.Site;

/** A group is still crossing while a member that went during its split may be rebooting. */
class AwaitedMemberTest {
  private static final Site THREE = with(SITE, vm("spare", "a2", "db", ""));

  private final LedgerFixture log = LedgerFixture.surveyed(THREE);
  private List<SplitState> began = List.of();

  @BeforeEach
  void split() {
    log.evacuate(Evacuate.newBuilder().setAllowStaging(true));
    log.cross("db1", "b1", true);
    began = List.copyOf(log.ledger.fleet().splits());
  }

  @Test
  void itKeepsItsWayBackAndItsClockIfAMateCrossesMeanwhile() {
    log.list("b1");
    log.cross("spare", "b2", true);
    assertRefused(cordon("a1"), "needs a1");
    log.list("b1", row("db1"));
    assertThat(log.get("db1").journey().getLeftHost()).isEqualTo("a1");
    assertThat(log.ledger.fleet().splits()).containsExactlyElementsOf(began);
  }

  @Test
  void itKeepsThemIfTheLastMateCrossesMeanwhile() {
    log.list("a2", row("spare"));
    log.cross("spare", "b2", true);
    assertThat(Inbound.of(log.ledger).groupByHost()).containsOnlyKeys("a1", "a2");
    log.list("a2", row("db2"));
    assertThat(log.get("db1").journey().getLeftHost()).isEqualTo("a1");
    assertThat(log.ledger.fleet().splits()).containsExactlyElementsOf(began);
  }

  @Test
  void nothingIsKeptOnceAllHaveCrossedToWhereTheMemberLastRan() {
    log.list("b1");
    log.cross("spare", "b2", true);
    log.cross("db2", "b2", true);
    assertThat(Inbound.of(log.ledger)).isEqualTo(Inbound.NONE);
  }

  @Test
  void aCancelGoesOnWaiting() {
    log.cancel();
    log.list("b1");
    log.list("b1", row("db1"));
    assertThat(log.get("db2").due()).as("the mate follows").isTrue();
  }

  @Test
  void aCancelHoldsAtOnceWhileTheGroupRunsInOneHall() {
    log.list("b1");
    log.cancel();
    assertThat(log.get("db2").due()).isFalse();
    log.pass(600_000);
    log.apply(Entry.newBuilder().setProof(Proof.getDefaultInstance()));
    assertThat(log.get("db2").due()).isFalse();
    assertAccepted(cordon("a1"));
  }

  @Test
  void itsWaysStayOpen() {
    log.list("b1");
    assertRefused(log.exclude("db2", true), "split");
    var none = SetBudget.newBuilder().setLink("link").setBytesPerS(0);
    assertRefused(log.command(Command.newBuilder().setSetBudget(none)), "no link");
    assertRefused(log.survey(with(THREE, vm("db1", "a1", "", "apart"))), "take db1 out");
    assertRefused(log.survey(with(THREE, new Host("a1", "old", "next", 8 * GIB, 8, 3e9))), "rack");

    assertAccepted(log.survey(with(THREE, host("b3", "new"))));
    log.list("b1", row("db1"));
    assertThat(log.ledger.fleet().splits()).containsExactlyElementsOf(began);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b1", "a2"})
  void aCordonFreesItsOldHostWhileItRunsInOneHall(String emptied) {
    log.list(emptied);
    assertThat(Inbound.of(log.ledger).groupByHost()).containsKey("a1");
    assertAccepted(cordon("a1"));
  }

  @Test
  void aCancelThatCameWhileTheMemberWasDownLetsItFollowItsMates() {
    log.cross("spare", "b2", true);
    log.list("a2");
    log.cancel();
    log.list("a2", row("db2"));
    assertThat(log.get("db2").due()).isTrue();
  }

  @Test
  void aCancelHoldsTheMatesForGoodIfTheMemberStaysDown() {
    log.cancel();
    log.list("b1");
    assertThat(log.admit("db2", "b2", true)).isZero();
    log.pass(600_000);
    log.list("b1", row("db1"));
    assertThat(log.get("db2").cancelled()).isTrue();
  }

  @Test
  void trueFilesBringBackTheHostThatItLeftCordoned() {
    log.list("a2");
    assertAccepted(log.command(Command.newBuilder().setResolveHostOff("a1")));
    Site moved = with(THREE, row("db1").on("b1"));
    assertAccepted(log.survey(without(moved, "a1", "lone")));
    assertAccepted(log.survey(without(moved, "lone")));
    assertThat(log.ledger.controls().cordoned()).containsExactly("a1");
  }

  private Reply cordon(String host) {
    return log.command(
        Command.newBuilder().setCordon(Cordon.newBuilder().setHost(host).setCordoned(true)));
  }
}
