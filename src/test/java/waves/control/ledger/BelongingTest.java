package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.control.proto.Command;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;

final class BelongingTest {
  private static final String VM = "lone";

  private final LedgerFixture log = new LedgerFixture();
  private final Map<String, Listing> listings = new HashMap<>();

  @Test
  void aGuestThatWasBootedElsewhereNoLongerBelongsWhereItsAttemptLeftIt() {
    log.admit(VM, "b1", false);
    assertThat(on("a1")).isEqualTo(Belonging.UNSURE);
    log.command(Command.newBuilder().setResolveHostOff("a1"));
    assertThat(on("a1")).isEqualTo(Belonging.HERE);
    log.list("b2", LedgerFixture.row(VM));
    assertThat(on("a1")).isEqualTo(Belonging.ELSEWHERE);
    assertThat(on("b2")).isEqualTo(Belonging.HERE);
  }

  @Test
  void aCopyThatOnlyAListingShowsCountsToo() {
    lists("b2");
    assertThat(log.hostOf(VM)).isEqualTo("a1");
    assertThat(on("a1")).isEqualTo(Belonging.ELSEWHERE);
  }

  @Test
  void theOtherEndOfAMoveIsWaitedForUntilItHasListedAgain() {
    long attempt = log.admit(VM, "b1", false);
    lists("b1");
    log.restart("a1");
    assertThat(on("a1")).isEqualTo(Belonging.UNSURE);
    log.settle(attempt, "b1");
    assertThat(on("a1")).isEqualTo(Belonging.UNSURE);
    listings.put("b1", current("b1").build());
    assertThat(on("a1")).isEqualTo(Belonging.HERE);
  }

  private void lists(String host) {
    Listing.Builder listing = current(host);
    listing.addGuestsBuilder().setVm(VM).setState(GuestState.RUNNING);
    listings.put(host, listing.build());
  }

  private Listing.Builder current(String host) {
    return Listing.newBuilder()
        .setAnswered(true)
        .setIncarnation(log.ledger.agent(host).getIncarnation())
        .setFinished(log.ledger.agent(host).getSettled());
  }

  private Belonging on(String host) {
    return Belonging.of(log.ledger, VM, host, listings);
  }
}
