package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.assertAccepted;

import com.google.common.collect.Streams;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.SteerDrain;

/** What a reader is told in place of the events that are no longer kept. */
class PresentStateTest {
  private static List<String> told(LedgerFixture log) {
    return Streams.stream(EventEntries.sum(log.ledger, log.nowMs()).events())
        .filter(event -> event.getKind() != Kind.LISTED)
        .map(event -> event.getKind() + " " + event.getHost() + event.getReason())
        .toList();
  }

  @Test
  void aDrainAndItsHostsStandUntilItEnds() {
    LedgerFixture log = LedgerFixture.surveyed(LedgerFixture.SITE);
    assertAccepted(
        log.command(
            Command.newBuilder().setDrain(AskDrain.newBuilder().setName("d").addHosts("b1"))));
    var drain = SteerDrain.newBuilder().setName("d");
    log.command(Command.newBuilder().setSteerDrain(drain.clone().setPause("lunch")));
    assertThat(told(log)).containsExactly("DRAIN asked for", "HOST_OUT b1", "DRAIN paused: lunch");

    log.command(Command.newBuilder().setSteerDrain(drain.setEnd(true)));
    assertThat(told(log)).isEmpty();
  }

  @Test
  void anAttemptStandsUntilItsGuestHasResumed() {
    var log = new LedgerFixture();
    String source = log.hostOf("lone");
    long attempt = log.admit("lone", "b1", false);
    assertThat(told(log)).containsExactly("ADMITTED " + source);
    log.commit(attempt);
    assertThat(told(log)).containsExactly("ADMITTED " + source, "SWITCHOVER b1");
    log.settle(attempt, "b1");
    assertThat(told(log)).isEmpty();
  }
}
