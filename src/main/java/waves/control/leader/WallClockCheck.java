package waves.control.leader;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import waves.control.SchedulerEffects;
import waves.control.ledger.Ledger;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.TimeOfDay;
import waves.control.proto.ToAgent;

/**
 * Holds this leader's time of day against some agents' before a command is stamped with it. A start
 * time is judged by that stamp and windows count from it, so an error would outlast the wrong
 * clock.
 */
final class WallClockCheck {
  private static final int MOST_ASKED = 7;
  private static final double PATIENCE_S = 1;
  private static final long TOLERANCE_MS = 2_000;

  private static final class Poll {
    final Entry.Builder entry;
    final DoubleConsumer submit;
    final double untilS;

    /** By host, this leader's time of day when it asked. */
    final Map<String, Long> askedEpochMs = new HashMap<>();

    /** By host, how far its clock is known to be ahead, or behind if that is negative. */
    final Map<String, Long> aheadMs = new HashMap<>();

    Poll(Entry.Builder entry, DoubleConsumer submit, double untilS) {
      this.entry = entry;
      this.submit = submit;
      this.untilS = untilS;
    }
  }

  private final Ledger ledger;
  private final AgentRegistry registry;
  private final SchedulerEffects effects;
  private final List<Poll> polls = new ArrayList<>();

  WallClockCheck(Ledger ledger, AgentRegistry registry, SchedulerEffects effects) {
    this.ledger = ledger;
    this.registry = registry;
    this.effects = effects;
  }

  /** Submits the entry, with a veto if most of the agents that answer have another time. */
  void whenChecked(Entry.Builder entry, DoubleConsumer submit, double nowS) {
    if (!restsOnStamp(entry.getCommand())) {
      submit.accept(nowS);
      return;
    }
    var poll = new Poll(entry, submit, nowS + PATIENCE_S);
    long epochMs = effects.epochMs();
    ToAgent question =
        ToAgent.newBuilder().setTimeOfDay(TimeOfDay.newBuilder().setAskedEpochMs(epochMs)).build();
    for (String host : registry.someConnected(MOST_ASKED)) {
      poll.askedEpochMs.put(host, epochMs);
      effects.send(host, question);
    }
    polls.add(poll);
    tick(nowS);
  }

  private boolean restsOnStamp(Command command) {
    if (!command.hasEvacuate()) {
      return command.getSetSchedule().getStartEpochMs() != 0;
    }
    Evacuate evacuate = command.getEvacuate();
    if (evacuate.getStartEpochMs() != 0) {
      return true;
    } else if (evacuate.hasInventory()) {
      return evacuate.getInventory().getVmsList().stream()
          .anyMatch(vm -> vm.getNotBefore().hasAfterS() || vm.getNotAfter().hasAfterS());
    }
    return ledger.hasInventory()
        && ledger.fleet().site().vms().stream()
            .flatMap(vm -> Stream.of(vm.rules().notBefore(), vm.rules().notAfter()))
            .anyMatch(moment -> moment != null && moment.afterS() != null);
  }

  /** The agent read its clock at some time between the question and now. */
  void hear(String host, TimeOfDay answer, double nowS) {
    long theirs = answer.getEpochMs();
    long asked = answer.getAskedEpochMs();
    long aheadMs = theirs < asked ? theirs - asked : Math.max(0, theirs - effects.epochMs());
    for (Poll poll : polls) {
      if (poll.askedEpochMs.remove(host, asked)) {
        poll.aheadMs.put(host, aheadMs);
      }
    }
    tick(nowS);
  }

  void tick(double nowS) {
    for (Poll poll : List.copyOf(polls)) {
      if (poll.askedEpochMs.isEmpty() || nowS >= poll.untilS) {
        polls.remove(poll);
        vetoIfOutvoted(poll);
        poll.submit.accept(nowS);
      }
    }
  }

  private static void vetoIfOutvoted(Poll poll) {
    List<Map.Entry<String, Long>> differing =
        poll.aheadMs.entrySet().stream()
            .filter(host -> Math.abs(host.getValue()) > TOLERANCE_MS)
            .sorted(Map.Entry.comparingByKey())
            .toList();
    if (2 * differing.size() > poll.aheadMs.size()) {
      long aheadMs = differing.getFirst().getValue();
      poll.entry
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
