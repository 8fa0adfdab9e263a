package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.host;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.vm;
import static waves.control.ledger.LedgerFixture.with;
import static waves.control.ledger.LedgerFixture.without;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.proto.Evacuate;
import waves.site.Moment;
import waves.site.Vm;
import waves.site.VmRules;

/** A return takes each VM to the host that the evacuation took it from. */
class WayHomeTest {
  private final LedgerFixture log = LedgerFixture.surveyed(SITE);

  private void assertReturnsTo(String vm, String host) {
    assertAccepted(log.evacuate(Evacuate.newBuilder().setBack(true)));
    assertThat(log.get(vm).due()).isTrue();
    assertThat(log.get(vm).evacuation().getHome()).isEqualTo(host);
  }

  private void moveOut(String vm) {
    log.move(vm, false);
    log.cross(vm, "b1", false);
  }

  @Test
  void theSitesOwnFilesBetweenTwoTriesDoNotForgetIt() {
    moveOut("lone");
    assertReturnsTo("lone", "a1");
    log.cancel();
    assertAccepted(log.survey(SITE));
    assertReturnsTo("lone", "a1");
  }

  @Test
  void aVmThatWasRestartedElsewhereReturnsThere() {
    log.list("a1", row("lone"), row("db1"));
    log.list("a1", row("db1"));
    log.list("a2", row("lone"), row("db2"));
    moveOut("lone");
    assertReturnsTo("lone", "a2");
  }

  @Test
  void aVmThatWasFirstMovedInReturnsToo() {
    log.survey(with(SITE, row("lone").on("b2")));
    log.move("lone", true);
    log.cross("lone", "a1", false);
    moveOut("lone");
    assertReturnsTo("lone", "a1");
  }

  @Test
  void aClosedWindowDoesNotHoldAVmThatTheFilesLeaveOut() {
    log.survey(
        with(SITE, row("lone").withRules(VmRules.NONE.withWindow(null, Moment.at(100_000)))));
    moveOut("lone");
    log.survey(without(SITE, "lone"));
    log.pass(200_000);
    assertReturnsTo("lone", "a1");
    log.cross("lone", "a1", false);
  }

  @Test
  void soDoesOneWhoseHostWasCarriedToTheOtherHall() {
    log.survey(with(SITE, row("db1").on("a2")));
    moveOut("lone");
    assertAccepted(log.survey(with(with(SITE, row("db1").on("a2")), host("a1", "new"))));
    assertReturnsTo("lone", "a1");
    log.list("a2");
    List.of("db1", "db2", "spare").forEach(log::resolveGone);
    log.cross("lone", "a2", false);
  }

  @Test
  void aResidentOfTheOtherHallStaysThoughItsFormerHostIsCarriedOver() {
    Vm resident = vm("resident", "b2", "", "");
    log.survey(with(SITE, resident));
    log.list("b2", resident);
    log.list("b2");
    log.list("b1", resident);
    moveOut("lone");
    assertAccepted(log.survey(with(with(SITE, resident.on("b1")), host("b2", "old"))));
    assertReturnsTo("lone", "a1");
    assertThat(log.get("resident").due()).isFalse();
  }
}
