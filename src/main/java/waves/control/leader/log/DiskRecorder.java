package waves.control.leader.log;

import java.util.Map;
import waves.control.SchedulerEffects;
import waves.control.ledger.Eras;
import waves.control.ledger.Ledger;
import waves.control.proto.Disks;
import waves.control.proto.Entry;

/** Keeps the schedulers' disks in the log, by which a later leader notices a restore. */
public final class DiskRecorder {
  private final SubmittedEntries outbox;
  private final SchedulerEffects effects;
  private Map<String, Long> recorded;
  private boolean beginning;

  /** It must be the first to submit in its term, so that a new era precedes every decision. */
  public DiskRecorder(Ledger ledger, SubmittedEntries outbox, SchedulerEffects effects) {
    this.outbox = outbox;
    this.effects = effects;
    recorded = ledger.era().getGenerationsMap();
    Map<String, Long> found = effects.diskGenerations();
    if (!Eras.goesOn(ledger.era(), found) || Eras.mayBeReleasesBackup(ledger, found)) {
      beginEra();
    }
    tick();
  }

  /** A leader that has led throughout knows that its log is whole, whatever disks have changed. */
  public void tick() {
    if (!effects.diskGenerations().equals(recorded)) {
      record(false, SubmittedEntries.Then.NOTHING);
    }
  }

  public void beginEra() {
    if (!beginning) {
      beginning = true;
      record(true, (_, _) -> beginning = false);
    }
  }

  private void record(boolean beginsEra, SubmittedEntries.Then then) {
    recorded = effects.diskGenerations();
    Disks.Builder disks = Disks.newBuilder().putAllGenerations(recorded).setBeginsEra(beginsEra);
    outbox.submit(Entry.newBuilder().setDisks(disks), then);
  }
}
