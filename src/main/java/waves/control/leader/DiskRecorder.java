package waves.control.leader;

import java.util.Map;
import waves.control.SchedulerEffects;
import waves.control.ledger.Eras;
import waves.control.ledger.Ledger;
import waves.control.proto.Disks;
import waves.control.proto.Entry;

/** Keeps the schedulers' disks in the log, by which a later leader notices a restore. */
final class DiskRecorder {
  private final Outbox outbox;
  private final SchedulerEffects effects;
  private Map<String, Long> recorded;

  /** It must be the first to submit in its term, so that a new era precedes every decision. */
  DiskRecorder(Ledger ledger, Outbox outbox, SchedulerEffects effects) {
    this.outbox = outbox;
    this.effects = effects;
    recorded = ledger.era().getGenerationsMap();
    Map<String, Long> found = effects.diskGenerations();
    record(found, !Eras.goesOn(ledger.era(), found));
  }

  /** A leader that has led throughout knows that its log is whole, whatever disks have changed. */
  void tick() {
    record(effects.diskGenerations(), false);
  }

  private void record(Map<String, Long> generations, boolean beginsEra) {
    if (!generations.equals(recorded)) {
      recorded = generations;
      Disks.Builder disks =
          Disks.newBuilder().putAllGenerations(generations).setBeginsEra(beginsEra);
      outbox.submit(Entry.newBuilder().setDisks(disks), Outbox.Then.NOTHING);
    }
  }
}
