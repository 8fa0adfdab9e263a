package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.HostDrainsTest.SITE;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.vm;
import static waves.control.ledger.LedgerFixture.with;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pause lets a group that was found in both halls join up, but only if both parts still run. */
class SplitInAPauseTest {
  private final LedgerFixture log = HostDrainsTest.surveyed(with(SITE, vm("db2", "b1", "db", "")));

  private boolean mayMove() {
    return !log.boundFor("db1").isEmpty() && !log.ledger.holds(log.get("db1"), log.nowMs());
  }

  @ParameterizedTest
  @ValueSource(strings = {"set_paused: true", "steer_drain { name: 'evacuation' pause: 'look' }"})
  void aMemberWaitsWhileItsMatesRestartedAgentHasListedNothing(String pause) {
    log.list("a1", row("db1"), row("lone"));
    log.list("b1", row("db2"));
    log.give("evacuate {}", pause);
    assertThat(mayMove()).isTrue();

    log.restart("b1");
    assertThat(mayMove()).isFalse();

    log.list("b1", row("db2"));
    assertThat(mayMove()).isTrue();
  }
}
