package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.KnownBug;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.Revert;

final class BelongingTest {
  private static final String VM = "lone";

  private final LedgerFixture log = new LedgerFixture();
  private final Map<String, Listing> listings = new HashMap<>();
  private final Map<String, Listing> lastSeen = new HashMap<>();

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

  @Test
  void aHostThatWasLastSeenToHoldItIsWaitedForUntilItIsDeclaredOff() {
    lists("b2");
    lastSeen.putAll(listings);
    listings.clear();
    assertThat(on("a1")).isEqualTo(Belonging.UNSURE);
    log.restart("b2");
    assertThat(on("a1")).isEqualTo(Belonging.UNSURE);
    log.command(Command.newBuilder().setResolveHostOff("b2"));
    assertThat(on("a1")).isEqualTo(Belonging.HERE);
  }

  /** Its destination removes the definition, as after any revert. */
  @Test
  void aGuestThatLostBothCopiesAfterItsCommitBelongsAtItsSourceUntilItIsSeen() {
    long attempt = log.admit(VM, "b1", false);
    log.commit(attempt);
    long incarnation = log.ledger.agent("b1").getIncarnation();
    log.apply(
        Entry.newBuilder()
            .setRevert(
                Revert.newBuilder().setAttempt(attempt).setIncarnation(incarnation).setGone(true)));
    log.settle(attempt, "a1", "b1");
    assertThat(log.hostOf(VM)).isEqualTo("b1");
    assertThat(on("a1")).isEqualTo(Belonging.HERE);
    assertThat(on("b1")).isEqualTo(Belonging.ELSEWHERE);
    log.list("b2", LedgerFixture.row(VM));
    log.list("b2");
    assertThat(on("a1")).isEqualTo(Belonging.ELSEWHERE);
  }

  @Test
  @KnownBug(value = "unseen-copy-is-started-again", failsWith = "b2 may run it")
  void aHostThatHasNeverListedIsWaitedFor() {
    log.restart("b2");
    assertThat(on("a1")).as("the word, while b2 may run it").isEqualTo(Belonging.UNSURE);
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
    return Belonging.of(log.ledger, VM, host, listings, lastSeen);
  }
}
