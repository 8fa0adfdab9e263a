package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.HostDrainsTest.SITE;
import static waves.control.ledger.HostDrainsTest.surveyed;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.with;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.site.Site;
import waves.site.Vm;

/** The evacuation leads from hall a to b, and c is no part of it. */
class FurtherHallsTest {
  private static final Site APART = with(SITE.withStaging(), row("db2").on("c2"));

  private LedgerFixture log = surveyed(SITE.withStaging());

  @ParameterizedTest
  @ValueSource(strings = {"move { vms: 'db1' }", "evacuate {}"})
  void aMoveThatIsGivenInADrainsCrossingIsMadeAfterIt(String next) {
    log.give("drain { hosts: 'a1' to_halls: 'c' }");
    log.cross("db1", "c1", true);
    log.give("steer_drain { name: 'a1' end: true }", "move { vms: 'db2' }", next);
    log.cross("db2", "c2", true);
    assertThat(log.ledger.fleet().toCross("db", "b")).containsExactly("db1", "db2");

    log.cross("db1", "b1", true);
    log.give("cancel { everything: true }");
    log.cross("db2", "b2", true);
    assertThat(log.ledger.fleet().hasWork()).isFalse();
  }

  @Test
  void soIsOneThatIsGivenBeforeTheDrainHasComeToItsHost() {
    log.give(
        "drain { name: 'd' hosts: ['a3', 'a1'] to_halls: 'c' at_once: 1 }", "move { vms: 'lone' }");
    log.give("steer_drain { done: 'a3' }");
    log.cross("lone", "c1", false);
    log.cross("lone", "b1", false);
  }

  @Test
  void itCanBeCancelledAndGivenAgainThere() {
    log.give("drain { hosts: 'a1' to_halls: 'c' }", "move { vms: 'lone' }");
    log.cross("lone", "c1", false);
    log.give("cancel { vms: 'lone' }");
    assertThat(log.boundFor("lone")).isEmpty();
    log.give("move { vms: 'lone' }");
    log.cross("lone", "b1", false);
  }

  @Test
  void aLaterDrainTakesItsPlaceAndSaysSo() {
    log.give(
        "drain { hosts: 'a1' to_halls: 'c' }",
        "move { vms: 'lone' }",
        "steer_drain { name: 'a1' end: true }");
    assertThat(log.send("drain { hosts: 'a1' to_halls: 'c' }").getMessage()).contains("lone");
    log.cross("lone", "c1", false);
    assertThat(log.boundFor("lone")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"evacuate { hosts: 'a1' }", "move { vms: 'db1' }", "move { vms: 'db2' }"})
  void aMemberThereGoesWithItsGroupOnceThatIsAsked(String request) {
    log = surveyed(APART);
    assertThat(log.ledger.fleet().hasWork()).isFalse();
    log.give(request);
    assertThat(log.ledger.fleet().isSplit("db")).isTrue();
    assertThat(log.ledger.fleet().toCross("db", "b")).containsExactly("db1", "db2");

    log.cross("db1", "b1", true);
    log.give("cancel { everything: true }");
    log.cross("db2", "b2", true);
    assertThat(log.ledger.fleet().splits()).isEmpty();
  }

  @Test
  void oneWhoseNeedsNoTargetHostMeetsIsLeftThere() {
    Vm db2 = row("db2").on("c2");
    log =
        surveyed(with(APART, db2.withRules(db2.rules().withPlacement(List.of("gpu"), false, ""))));
    log.give("evacuate {}");
    log.cross("db1", "b1", false);
  }

  @Test
  void soDoesOneThatIsBootedThereLater() {
    log.list("a2", row("spare"));
    log.resolveGone("db2");
    log.give("evacuate {}");
    log.cross("db1", "b1", false);
    log.list("c1", row("db2"));
    log.cross("db2", "b2", false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatCannotFollowKeepsNoMateInTheHall(boolean linked) {
    log =
        surveyed(
            linked
                ? with(APART, row("db2").on("c2").withColdMoveReason("it has a GPU"))
                : APART.withLinks(SITE.links().subList(0, 2)));
    log.give("evacuate {}");
    log.cross("db1", "b1", false);
    assertThat(log.boundFor("db2")).isEmpty();
    assertThat(log.ledger.fleet().scattered()).containsOnlyKeys("db");
  }
}
