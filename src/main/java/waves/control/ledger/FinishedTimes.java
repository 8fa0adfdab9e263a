package waves.control.ledger;

import waves.control.ledger.rows.EvacuationClock;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Settings;
import waves.control.proto.Settings.Finished;

/**
 * Keeps the clock of an evacuation that has finished. Times that are scheduled then are for what
 * comes next, and must not change how it went.
 */
public final class FinishedTimes {
  private FinishedTimes() {}

  /** Before {@code schedule} changes the clock. */
  static void keep(Ledger ledger, long epochMs) {
    EvacuationClock own = ledger.clock();
    if (!ledger.settings().hasFinished()
        && own.acknowledgedEpochMs() != 0
        && own.startEpochMs() <= epochMs
        && !hasOwnVmDue(ledger.fleet())) {
      ledger.changeSettings(next ->
          next.getFinishedBuilder()
              .setAcknowledgedEpochMs(own.acknowledgedEpochMs())
              .setStartEpochMs(own.startEpochMs())
              .setDeadlineEpochMs(own.deadlineEpochMs())
              .setDeadlineGiven(own.deadlineGiven())
              .setDeadlineHadPassed(own.deadlineEpochMs() != 0 && own.deadlineEpochMs() < epochMs));
    }
  }

  /** After each entry. Once it goes on, or the next has begun, the new times are its own. */
  static void review(Ledger ledger) {
    Settings now = ledger.settings();
    if (now.hasFinished()
        && (hasOwnVmDue(ledger.fleet())
            || now.getAcknowledgedEpochMs() != now.getFinished().getAcknowledgedEpochMs())) {
      ledger.changeSettings(Settings.Builder::clearFinished);
    }
  }

  /** A VM that is asked the other way is no part of it. */
  private static boolean hasOwnVmDue(Fleet fleet) {
    if (fleet.vmsLeft() == 0) {
      return false;
    }
    long inward = fleet.index().askedBack.stream().map(fleet::get).filter(VmState::due).count();
    return fleet.returnsUnswapped() ? inward > 0 : fleet.vmsLeft() > inward;
  }

  /** For its record. */
  static void restore(Settings.Builder settings) {
    if (settings.hasFinished()) {
      Finished own = settings.getFinished();
      settings
          .setStartEpochMs(own.getStartEpochMs())
          .setDeadlineEpochMs(own.getDeadlineEpochMs())
          .setDeadlineGiven(own.getDeadlineGiven())
          .clearFinished();
    }
  }

  /** For status. A deadline that had passed yields only to one that the operator names. */
  public static Settings shown(Settings settings) {
    return settings.getFinished().getDeadlineHadPassed() && !settings.getDeadlineGiven()
        ? settings.toBuilder()
            .setDeadlineEpochMs(settings.getFinished().getDeadlineEpochMs())
            .build()
        : settings;
  }
}
