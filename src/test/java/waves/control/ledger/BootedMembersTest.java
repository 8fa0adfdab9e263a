package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.HostDrainsTest.INTO_TWO;
import static waves.control.ledger.HostDrainsTest.SITE;
import static waves.control.ledger.HostDrainsTest.surveyed;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.with;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.site.Vm;

/** Where a tenant boots a guest, or old files list one, must not decide where others are sent. */
class BootedMembersTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatWasDrainedWithinItsHallAndIsBootedInAnotherLeadsNoMateThere(boolean inFormat5) {
    LedgerFixture log = surveyed(with(with(SITE, row("db1").on("b1")), row("db2").on("b2")));
    log.give("drain { hosts: 'b1' }");
    log.cross("db1", "b3", false);
    if (inFormat5) {
      log.ledger.tables().begin();
      log.ledger.fleet().observe("db1", row -> row.getDrainedFromBuilder().clearToHall());
      log.ledger.tables().end();
    }

    log.list("b3");
    log.list("a3", row("db1"));

    assertThat(log.hostOf("db1")).isEqualTo("a3");
    assertThat(log.boundFor("db2")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancel { everything: true }", "cancel { vms: 'db1' }"})
  void aMemberThatStopsUnderACancelledDrainAndIsBootedInItsTargetLeadsNoMateThere(String cancel) {
    LedgerFixture log = surveyed(with(with(SITE, row("db1").on("b1")), row("db2").on("b2")));
    log.list("b1", row("db1"));
    log.give("drain { hosts: 'b1' to_halls: 'a' }", cancel);
    log.list("b1");

    log.list("a3", row("db1"));

    assertThat(log.boundFor("db2")).isEmpty();
  }

  @Test
  void matesThatFollowAMemberWhichWasMovedByHandKeepOffTheHostThatWasEmptyUntilItsBoot() {
    LedgerFixture log = surveyed(with(with(SITE, row("db1").on("b1")), row("db2").on("b2")));
    log.list("b1", row("db1"));
    log.give("drain { hosts: 'b1' to_halls: 'a' }");
    log.list("b1");
    log.give("steer_drain { name: 'b1' end: true }");

    log.list("a3", row("db1"));

    assertThat(log.boundFor("db2")).containsExactly("a");
    assertThat(log.get("db2").vm().rules().emptiedHosts()).containsExactly("a3");
  }

  @Test
  void aBootInAnotherTargetDoesNotTurnAGroupThatHasBegunToCross() {
    Vm third = LedgerFixture.vm("spare", "a2", "db", "");
    LedgerFixture log = surveyed(with(INTO_TWO.withStaging(), third));
    log.list("a2", row("db2"), third);
    log.give("evacuate {}");
    log.cross("db1", "c1", true);

    log.list("a2", row("db2"));
    log.list("b1", third);

    assertThat(List.of("db2", "spare"))
        .allSatisfy(vm -> assertThat(log.boundFor(vm)).containsExactly("c"));
    assertThat(log.boundFor("db1")).isEmpty();
  }

  @Test
  void aHostIsKeptClosedThoughOldFilesListAGuestThatDiedThere() {
    var site = with(SITE, row("lone").on("a3"));
    LedgerFixture log = surveyed(site);
    log.list("a3", row("lone"));
    log.give("resolve_host_off: 'a3'");
    log.survey(with(site, row("lone").on("a3").withLimits(1, 0)));
    assertThat(log.get("lone").present()).as("the files are believed").isTrue();

    log.give("evacuate {}", "cancel { everything: true }");

    assertThat(log.ledger.fleet().scopes().keptEmpty()).contains("a3");
  }
}
