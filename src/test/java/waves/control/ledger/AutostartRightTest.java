package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import waves.control.LoopClock;
import waves.control.SchedulerEffects;
import waves.control.Tuning;
import waves.control.leader.Leader;
import waves.control.proto.Belongs;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;

final class AutostartRightTest {
  private static final String VM = "lone";

  private final LedgerFixture log = new LedgerFixture();
  private final Map<String, Listing> listings = new HashMap<>();

  @BeforeEach
  void everyHostListsNothing() {
    LedgerFixture.SITE
        .hosts()
        .forEach(host -> listings.put(host.name(), current(host.name()).build()));
  }

  @Test
  void aHostThatCannotListItsGuestsMayHoldItUntilItIsDeclaredOff() {
    assertThat(on("a1")).isEqualTo(AutostartRight.HERE);
    listings.put("b1", current("b1").setAnswered(false).build());
    assertThat(on("a1")).isEqualTo(AutostartRight.UNSURE);
    listings.remove("b1");
    assertThat(on("a1")).isEqualTo(AutostartRight.UNSURE);
    log.command(Command.newBuilder().setResolveHostOff("b1"));
    assertThat(on("a1")).isEqualTo(AutostartRight.HERE);
  }

  @Test
  void aLeaderAnswersOnlyOnceItHasShownThatItStillLeads() {
    List<Object> out = new ArrayList<>();
    SchedulerEffects effects =
        Reflection.newProxy(
            SchedulerEffects.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "epochMs" -> log.nowMs();
                  case "loopClock" -> LoopClock.INSTANT;
                  case "diskGenerations" -> Map.of();
                  case "submit", "send" -> out.add(arguments[1]);
                  default -> null;
                });
    var leader =
        new Leader(
            1,
            log.ledger,
            out::add,
            Tuning.forScale(1),
            _ -> fail("no plan is needed"),
            effects,
            listings.keySet(),
            0);
    listings.forEach((host, listing) ->
        leader.received(
            host, ToScheduler.newBuilder().setListing(listing.toBuilder().setSeq(1)).build(), 0));
    Belongs.Builder question = Belongs.newBuilder().setVm(VM);
    leader.received("a1", ToScheduler.newBuilder().setBelongs(question).build(), 0);
    ToAgent answer = ToAgent.newBuilder().setBelongs(question.setHere(true)).build();
    assertThat(out).doesNotContain(answer);
    Entry proof = (Entry) out.getLast();
    leader.applied(1, proof, log.ledger.apply(proof), 0);
    assertThat(out).contains(answer);
  }

  @Test
  void aGuestThatWasBootedElsewhereNoLongerBelongsWhereItsAttemptLeftIt() {
    long attempt = log.admit(VM, "b1", false);
    assertThat(on("a1")).isEqualTo(AutostartRight.UNSURE);
    log.command(Command.newBuilder().setResolveHostOff("a1"));
    log.settle(attempt, "b1");
    listings.remove("a1");
    assertThat(on("a1")).isEqualTo(AutostartRight.HERE);
    log.list("b2", LedgerFixture.row(VM));
    assertThat(on("a1")).isEqualTo(AutostartRight.ELSEWHERE);
    assertThat(on("b2")).isEqualTo(AutostartRight.HERE);
  }

  @Test
  void aCopyThatOnlyAListingShowsCountsToo() {
    lists("b2");
    assertThat(log.hostOf(VM)).isEqualTo("a1");
    assertThat(on("a1")).isEqualTo(AutostartRight.ELSEWHERE);
  }

  @Test
  void theOtherEndOfAMoveIsWaitedForUntilItHasListedAgain() {
    long attempt = log.admit(VM, "b1", false);
    lists("b1");
    log.restart("a1");
    assertThat(on("a1")).isEqualTo(AutostartRight.UNSURE);
    log.settle(attempt, "b1");
    assertThat(on("a1")).isEqualTo(AutostartRight.UNSURE);
    listings.put("b1", current("b1").build());
    assertThat(on("a1")).isEqualTo(AutostartRight.HERE);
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

  private AutostartRight on(String host) {
    return AutostartRight.of(log.ledger, VM, host, listings);
  }
}
