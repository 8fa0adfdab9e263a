package waves.scheduler.raft;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/**
 * Calls the listener one call at a time, with each leadership's start and end in their place.
 *
 * <p>A leadership is named by its first term. It goes on through the next term if this replica
 * calls that election itself and wins it, since no other can have led in between.
 */
final class ListenerCalls {
  /** The terms of one leadership. While it is {@code standing}, it may gain the next. */
  private record Terms(long first, long last, boolean standing) {
    static final Terms NONE = new Terms(0, 0, false);
  }

  private final LogListener listener;
  private final LocalRaft raft;
  private volatile Terms terms = Terms.NONE;
  private volatile boolean stopped;

  ListenerCalls(LogListener listener, LocalRaft raft) {
    this.listener = listener;
    this.raft = raft;
  }

  synchronized void apply(long index, long term, byte[] entry) {
    if (term > terms.last) {
      stopStanding();
    } else {
      checkLeadership();
    }
    if (!stopped) {
      listener.apply(index, nameOf(term), entry);
    }
  }

  synchronized void becameLeader(long term) {
    if (terms.standing && term == terms.last + 1 && !stopped && raft.leadsIn(term)) {
      terms = new Terms(terms.first, term, false);
      notifyAll();
      listener.ledOn(term);
      return;
    }
    stopStanding();
    if (!stopped && raft.leadsIn(term)) {
      terms = new Terms(term, term, false);
      listener.becameLeader(term);
    }
  }

  /** Keeps the leadership through the coming election. All its entries must have been applied. */
  synchronized void beginStanding(long term) {
    if (terms.last == term) {
      terms = new Terms(terms.first, term, true);
    }
  }

  /** Waits for that election, and ends the leadership unless it was won in time. */
  synchronized void awaitElection(long patienceMs) throws InterruptedException {
    try {
      for (long untilMs = PeerHealth.nowMs() + patienceMs;
          terms.standing && !stopped && PeerHealth.nowMs() < untilMs; ) {
        wait(Tenure.TICK_MS);
      }
    } finally {
      stopStanding();
    }
  }

  /** The name by which the listener knows a term. */
  long nameOf(long term) {
    Terms now = terms;
    return now.first <= term && term <= now.last ? now.first : term;
  }

  /** The latest term of the leadership of this name. */
  long termOf(long name) {
    Terms now = terms;
    return now.first == name ? now.last : name;
  }

  /** Whether the leadership of this name takes entries. */
  boolean lasts(long name) {
    Terms before = terms;
    // Standing begins before the term is given up, and ends after the next is won.
    return before.first == name
        && (before.standing || raft.leadsIn(before.last) || !before.equals(terms));
  }

  void windDown(long term, Runnable ready) {
    listener.windDown(nameOf(term), ready);
  }

  synchronized void restore(InputStream snapshot) throws IOException {
    stopStanding();
    if (!stopped) {
      listener.restore(snapshot);
    }
  }

  synchronized Optional<LogListener.Snapshot> snapshot() {
    return stopped ? Optional.empty() : Optional.of(listener.snapshot());
  }

  /** Tells the listener if the leadership that it knows of has ended. */
  synchronized void checkLeadership() {
    Terms now = terms;
    if (now.first != 0 && !now.standing && !stopped && !raft.leadsIn(now.last)) {
      terms = Terms.NONE;
      listener.lostLeadership(now.first);
    }
  }

  private void stopStanding() {
    if (terms.standing) {
      terms = new Terms(terms.first, terms.last, false);
    }
    checkLeadership();
  }

  /** Whether the listener was last told that it leads. */
  boolean leading() {
    return terms.first != 0;
  }

  /** Nothing more is delivered, but for the news of a failure. */
  void stop() {
    stopped = true;
  }

  void failed(Throwable cause) {
    synchronized (this) {
      if (leading()) {
        listener.lostLeadership(terms.first);
      }
    }
    // Outside the lock, since the listener may close the log, which waits for Ratis's threads.
    listener.failed(cause);
  }
}
