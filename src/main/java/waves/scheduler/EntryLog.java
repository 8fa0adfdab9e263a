package waves.scheduler;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import waves.control.ledger.Ledger;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Cost;
import waves.control.proto.Entry;
import waves.scheduler.logging.EventLog;

/**
 * Counts a leader's committed entries, and writes those that a person would look for to the log.
 */
final class EntryLog {
  private final MeterRegistry meters;
  private final Map<Entry.BodyCase, Counter> counters = new EnumMap<>(Entry.BodyCase.class);

  EntryLog(MeterRegistry meters) {
    this.meters = meters;
  }

  /** Before the entry is applied, while the ledger still holds the attempts that it names. */
  void record(Entry entry, Ledger ledger) {
    counters.computeIfAbsent(entry.getBodyCase(), this::counter).increment();
    switch (entry.getBodyCase()) {
      case COMMAND -> {
        Command command = entry.getCommand();
        EventLog.info(
            "command",
            "kind",
            word(command.getBodyCase()),
            "user",
            command.getUser(),
            "id",
            command.getId());
      }
      case JOINED -> EventLog.info("agent_joined", "host", entry.getJoined().getHost());
      case COMMIT -> decided("commit", entry.getCommit().getAttemptsList(), "ready", ledger);
      case ABORT ->
          decided(
              "abort", entry.getAbort().getAttemptsList(), entry.getAbort().getReason(), ledger);
      case REVERT -> EventLog.warn("revert", "attempt", entry.getRevert().getAttempt());
      case RETREAT -> EventLog.warn("retreat", "group", entry.getRetreat());
      case ADVANCE -> EventLog.warn("advance", "group", entry.getAdvance());
      case RECONCILE ->
          EventLog.info(
              "reconcile",
              "host",
              entry.getReconcile().getHost(),
              "found",
              entry.getReconcile().getFoundCount(),
              "gone",
              entry.getReconcile().getGoneCount());
      case PROOF, FINDINGS, ADMIT, SETTLE, USAGE, BODY_NOT_SET -> {}
    }
  }

  private Counter counter(Entry.BodyCase kind) {
    return Counter.builder("waves.log.entries")
        .description("Entries committed while it led")
        .tag("kind", word(kind))
        .register(meters);
  }

  private static void decided(String event, List<Cost> costs, String reason, Ledger ledger) {
    for (Cost cost : costs) {
      Attempt attempt = ledger.attempts().find(cost.getAttempt());
      if (attempt != null) {
        EventLog.info(
            event,
            "vm",
            attempt.getVm(),
            "attempt",
            attempt.getId(),
            "from",
            attempt.getSource(),
            "to",
            attempt.getDestination(),
            "reason",
            reason);
      }
    }
  }

  private static String word(Enum<?> kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
