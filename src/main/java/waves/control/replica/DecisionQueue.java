package waves.control.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import waves.control.SchedulerEffects;
import waves.control.leader.log.SubmittedEntries;
import waves.control.ledger.HeavyCommands;
import waves.control.ledger.LedgerReplica;
import waves.control.proto.Entry;

/**
 * Decides one leader's entries in order, and logs them. The rules take seconds over a command that
 * concerns a whole region, so such a command is decided on another thread, to which the draft is
 * lent. The leader meanwhile goes on renewing leases and answering reads from the committed ledger.
 * Its other entries wait here, since each decision rests on the one before it.
 */
final class DecisionQueue implements SubmittedEntries.Log {
  private record Waiting(Entry entry, boolean isHeld) {}

  private final long term;
  private final LedgerReplica replica;
  private final SchedulerEffects effects;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private boolean busy;
  private boolean closed;

  DecisionQueue(long term, LedgerReplica replica, SchedulerEffects effects) {
    this.term = term;
    this.replica = replica;
    this.effects = effects;
  }

  @Override
  public void propose(Entry entry) {
    if (LedgerReplica.isLarge(entry)) {
      effects.submit(term, entry);
    } else if (isBusy() && entry.hasProof() && entry.getProof().getSerializedSize() == 0) {
      effects.submit(term, replica.decideNothing(entry));
    } else {
      add(new Waiting(entry, false));
    }
  }

  /** Takes a large command of this leader's, which has committed and is now held. */
  void decideHeld(Entry entry) {
    add(new Waiting(entry, true));
  }

  @Override
  public boolean isBusy() {
    return busy;
  }

  /** The leadership has ended, so nothing more is decided or logged. */
  void close() {
    closed = true;
    waiting.clear();
  }

  private void add(Waiting next) {
    waiting.add(next);
    decideWaiting();
  }

  private void decideWaiting() {
    while (!busy && waiting.poll() instanceof Waiting next) {
      if (next.isHeld || HeavyCommands.isHeavy(next.entry.getCommand(), replica.committed())) {
        busy = true;
        effects.decideAside(replica.lendDraft(next.entry, next.isHeld), () -> decidedAside(next));
      } else {
        effects.submit(term, replica.propose(next.entry));
      }
    }
  }

  private void decidedAside(Waiting command) {
    if (closed) {
      return;
    }
    busy = false;
    if (replica.isDraftLent()) {
      effects.submit(term, replica.takeDraftBack());
    } else {
      // The replica has had to discard its draft, and this decision with it.
      waiting.addFirst(command);
    }
    decideWaiting();
  }
}
