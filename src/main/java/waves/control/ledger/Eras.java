package waves.control.ledger;

import java.util.List;
import java.util.Map;
import waves.control.proto.Disks;
import waves.control.proto.Era;

/**
 * Divides the log wherever its end may have been lost, as when every scheduler is restored from a
 * backup. A new era doubts the outcomes that were still open, and uses no number that the lost part
 * may have used.
 */
public final class Eras {
  /** Above these bits, a disk's generation has the time at which the disk came into question. */
  public static final int GENERATION_RANDOM_BITS = 16;

  /** No cluster makes attempts or events this quickly, and JSON readers keep such numbers exact. */
  private static final long NUMBERS_A_MS = 1_000;

  /** This keeps the eras apart even if the leader's clock is behind. */
  private static final long LEAST_STEP = 1L << 32;

  private Eras() {}

  /**
   * Whether the schedulers' disks, by their generations, show that the log has lost nothing since
   * it last recorded them. They do if every majority has a disk that was never in question.
   */
  public static boolean goesOn(Era era, Map<String, Long> generations) {
    Map<String, Long> logged = era.getGenerationsMap();
    long kept = logged.entrySet().stream().filter(generations.entrySet()::contains).count();
    return 2 * kept >= logged.size();
  }

  /**
   * Whether a log with open moves, from a release that logged no disks, may have been restored. It
   * may if most disks have come into question since its last event.
   */
  public static boolean mayBeReleasesBackup(Ledger ledger, Map<String, Long> generations) {
    if (ledger.era().getGenerationsCount() > 0 || ledger.attempts().all().isEmpty()) {
      return false;
    }
    long lastEpochMs = ledger.events().lastEpochMs();
    long renewed =
        generations.values().stream()
            .filter(generation -> generation >> GENERATION_RANDOM_BITS > lastEpochMs)
            .count();
    return 2 * renewed > generations.size();
  }

  static void apply(Ledger ledger, Disks disks, AttemptEntries moves, long epochMs) {
    boolean foundLate = goesOn(ledger.era(), disks.getGenerationsMap());
    Era.Builder era =
        ledger.era().toBuilder().clearGenerations().putAllGenerations(disks.getGenerationsMap());
    if (era.getFoundedEpochMs() == 0) {
      era.setFoundedEpochMs(epochMs);
    }
    if (disks.getBeginsEra()) {
      long used = Math.max(ledger.attempts().lastId(), ledger.events().lastIndex());
      era.setNumber(Math.max(used + LEAST_STEP, epochMs * NUMBERS_A_MS));
      ledger.attempts().setLastId(era.getNumber());
      ledger.events().skipTo(era.getNumber());
      List.copyOf(ledger.attempts().all()).forEach(attempt -> moves.doubt(attempt, foundLate));
      new DrainCommands(ledger, epochMs).pauseRollingPrograms();
    }
    ledger.setEra(era.build());
  }
}
