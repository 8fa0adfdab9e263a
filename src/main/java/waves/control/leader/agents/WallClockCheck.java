package waves.control.leader.agents;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;
import java.util.function.LongPredicate;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;
import waves.control.SchedulerEffects;
import waves.control.ledger.Ledger;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.TimeOfDay;
import waves.control.proto.ToAgent;

/**
 * Holds this leader's time of day against some agents' before a command is stamped with it. A start
 * time is judged by that stamp and windows count from it, so an error would outlast the wrong
 * clock. It also settles whether a window is open, where the two hosts of a move differ.
 */
public final class WallClockCheck {
  private static final int MOST_ASKED = 7;
  private static final double PATIENCE_S = 1;

  /**
   * If none of the first has answered, all are asked, and again until this many rounds are over.
   */
  private static final int MOST_ROUNDS = 8;

  private static final long TOLERANCE_MS = 2_000;

  private static final class Poll {
    final ObjDoubleConsumer<Poll> then;
    double untilS;
    int rounds;

    /** This leader's time of day when the last round began. */
    long roundEpochMs;

    /** By host that has yet to answer, this leader's times of day when it asked. */
    final SetMultimap<String, Long> askedEpochMs = HashMultimap.create();

    /** By host, how far its clock is known to be ahead, or behind if that is negative. */
    final Map<String, Long> aheadMs = new HashMap<>();

    Poll(ObjDoubleConsumer<Poll> then) {
      this.then = then;
    }
  }

  private final Ledger ledger;
  private final AgentRegistry registry;
  private final SchedulerEffects effects;
  private final List<Poll> polls = new ArrayList<>();
  private @Nullable Poll tieBreaker;

  public WallClockCheck(Ledger ledger, AgentRegistry registry, SchedulerEffects effects) {
    this.ledger = ledger;
    this.registry = registry;
    this.effects = effects;
  }

  /**
   * Submits the entry, with a veto if no agent answers, or most that do have another time. A
   * cluster that has never had an agent has no second clock to ask.
   */
  public void whenChecked(Entry.Builder entry, DoubleConsumer submit, double nowS) {
    if (!restsOnStamp(entry.getCommand())
        || (ledger.agents().isEmpty() && registry.someConnected(1).isEmpty())) {
      submit.accept(nowS);
      return;
    }
    open(
        (poll, atS) -> {
          vetoUnlessConfirmed(entry, poll);
          submit.accept(atS);
        },
        nowS);
  }

  /** Whether some hosts have just been asked, and the times of at least half pass the test. */
  public boolean mostAllow(LongPredicate allows, double nowS) {
    Poll poll =
        tieBreaker != null && nowS < tieBreaker.untilS + PATIENCE_S
            ? tieBreaker
            : open((_, _) -> {}, nowS);
    tieBreaker = poll;
    long epochMs = effects.epochMs();
    return !polls.contains(poll)
        && 2 * poll.aheadMs.values().stream().filter(ms -> allows.test(epochMs + ms)).count()
            >= poll.aheadMs.size();
  }

  private Poll open(ObjDoubleConsumer<Poll> then, double nowS) {
    var poll = new Poll(then);
    polls.add(poll);
    ask(poll, MOST_ASKED, nowS);
    return poll;
  }

  private void ask(Poll poll, int most, double nowS) {
    poll.rounds++;
    poll.untilS = nowS + PATIENCE_S;
    long epochMs = effects.epochMs();
    poll.roundEpochMs = epochMs;
    ToAgent question =
        ToAgent.newBuilder().setTimeOfDay(TimeOfDay.newBuilder().setAskedEpochMs(epochMs)).build();
    for (String host : registry.someConnected(most)) {
      poll.askedEpochMs.put(host, epochMs);
      effects.send(host, question);
    }
  }

  /** It names every kind of command, so that a new one cannot be forgotten. */
  private boolean restsOnStamp(Command command) {
    return switch (command.getBodyCase()) {
      // Its inventory may be an edit, which keeps rows that it does not hold.
      case EVACUATE ->
          command.getEvacuate().getStartEpochMs() != 0
              || command.getEvacuate().getInventory().getVmsList().stream()
                  .anyMatch(vm -> vm.getNotBefore().hasAfterS() || vm.getNotAfter().hasAfterS())
              || hasWindowsInSeconds();
      case DRAIN -> command.getDrain().getStartEpochMs() != 0 || hasWindowsInSeconds();
      case SET_SCHEDULE -> command.getSetSchedule().getStartEpochMs() != 0;
      case MOVE -> !command.getMove().getTo().isEmpty() && hasWindowsInSeconds();
      case STEER_DRAIN -> command.getSteerDrain().getSendBack() && hasWindowsInSeconds();
      case SURVEY,
          CANCEL,
          SET_PAUSED,
          SET_BUDGET,
          ALLOW_STAGING,
          CORDON,
          EXCLUDE,
          SET_VM_LIMITS,
          RESOLVE_HOST_OFF,
          RESOLVE_VM,
          REVOKE,
          RESOLVE_GONE,
          SET_PREPARING,
          DELETE_SET_ASIDE,
          LEAVE,
          REBALANCE,
          BODY_NOT_SET ->
          false;
    };
  }

  private boolean hasWindowsInSeconds() {
    return ledger.fleet().files().hasWindowsInSeconds();
  }

  /** The agent read its clock at some time between the question and now. */
  public void hear(String host, TimeOfDay answer, double nowS) {
    long theirs = answer.getEpochMs();
    long asked = answer.getAskedEpochMs();
    long aheadMs = theirs < asked ? theirs - asked : Math.max(0, theirs - effects.epochMs());
    for (Poll poll : polls) {
      if (poll.askedEpochMs.remove(host, asked)) {
        poll.askedEpochMs.removeAll(host);
        poll.aheadMs.put(host, aheadMs);
      }
    }
    tick(nowS);
  }

  public void tick(double nowS) {
    for (Poll poll : List.copyOf(polls)) {
      if (Math.abs(effects.epochMs() - poll.roundEpochMs) > TOLERANCE_MS) {
        // This clock has leapt, or its leader stood still. The answers were of another time.
        poll.aheadMs.clear();
        poll.askedEpochMs.clear();
      }
      boolean heard = !poll.aheadMs.isEmpty();
      if (nowS >= poll.untilS && !heard && poll.rounds < MOST_ROUNDS) {
        ask(poll, Integer.MAX_VALUE, nowS);
      } else if (nowS >= poll.untilS || (heard && poll.askedEpochMs.isEmpty())) {
        polls.remove(poll);
        poll.then.accept(poll, nowS);
      }
    }
  }

  private static void vetoUnlessConfirmed(Entry.Builder entry, Poll poll) {
    List<Map.Entry<String, Long>> differing =
        poll.aheadMs.entrySet().stream()
            .filter(host -> Math.abs(host.getValue()) > TOLERANCE_MS)
            .sorted(Map.Entry.comparingByKey())
            .toList();
    if (poll.aheadMs.isEmpty()) {
      entry
          .setDoesNotFit(false)
          .setVeto(
              "no agent answers, so the leader's clock cannot be checked, and the start or the"
                  + " windows could be wrong. Repeat this once one is connected");
    } else if (2 * differing.size() > poll.aheadMs.size()) {
      long aheadMs = differing.getFirst().getValue();
      entry
          .setDoesNotFit(false)
          .setVeto(
              "the leader's clock differs from most hosts', so the start or the windows would be wrong: %s is %d s %s it. Set the clocks right, and repeat this"
                  .formatted(
                      differing.getFirst().getKey(),
                      Math.abs(aheadMs) / 1000,
                      aheadMs > 0 ? "ahead of" : "behind"));
    }
  }
}
