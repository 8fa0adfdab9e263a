package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import waves.control.ledger.Ledger.Applied;
import waves.control.ledger.LedgerReplica.Stored;
import waves.control.proto.Attempt;
import waves.control.proto.Entry;
import waves.control.proto.Snapshot;

/**
 * Two replicas on one log, and a shadow ledger that runs the rules on each entry as it commits.
 * After every entry, both replicas must hold exactly what the shadow holds.
 */
public final class Cluster {
  public final Ledger shadow;
  final List<Entry> log = new ArrayList<>();

  /** The decisions that have yet to commit, and the held commands, which those may overtake. */
  final Queue<Entry> inLine = new ArrayDeque<>();

  final Queue<Entry> aside = new ArrayDeque<>();
  LedgerReplica leader;
  LedgerReplica follower;
  private final Map<List<Long>, Entry> proposed = new HashMap<>();
  private long leadership = 1;
  private long seq;

  Cluster() {
    this(LedgerSnapshots.take(new Ledger()));
  }

  public Cluster(Snapshot start) {
    shadow = LedgerSnapshots.restore(start);
    leader = new LedgerReplica(start);
    follower = new LedgerReplica(start);
  }

  void propose(Entry body) {
    propose(body, false);
  }

  /** With {@code held}, the command is treated as if it were large. */
  void propose(Entry body, boolean held) {
    Entry entry = body.toBuilder().setLeadership(leadership).setSeq(++seq).build();
    proposed.put(List.of(leadership, seq), entry);
    Entry logged = held ? entry : leader.propose(entry);
    (logged.hasDecision() ? inLine : aside).add(logged);
  }

  /** Proposes an entry, and commits all that is open. */
  public Applied take(Entry body) {
    propose(body);
    while (!aside.isEmpty()) {
      commitHeld();
    }
    while (inLine.size() > 1) {
      commit();
    }
    return commit();
  }

  void commitHeld() {
    Entry entry = aside.remove();
    log.add(entry);
    leader.hold(entry, null);
    follower.hold(entry, null);
    inLine.add(leader.decideHeld(entry));
  }

  Applied commit() {
    return commit(true);
  }

  private Applied commit(boolean leads) {
    Entry entry = inLine.remove();
    log.add(entry);
    Entry body = requireNonNull(proposed.remove(List.of(entry.getLeadership(), entry.getSeq())));
    Applied expected = shadow.apply(body);
    Stored own = leader.store(entry);
    if (leads) {
      assertThat(own.entry()).isEqualTo(body);
      assertThat(own.applied().reply()).isEqualTo(expected.reply());
      assertThat(own.applied().attempts()).isEqualTo(expected.attempts());
      assertThat(own.applied().transfers()).isEqualTo(expected.transfers());
    }
    assertThat(toTell(follower.store(entry).applied())).isEqualTo(toTell(expected));
    requireAgreement(body::toString);
    return expected;
  }

  /**
   * What the hosts are told of each attempt in the end. One that both have settled is only that.
   */
  private static Map<Long, Object> toTell(Applied applied) {
    Map<Long, Object> last = new HashMap<>();
    for (Attempt attempt : applied.attempts()) {
      boolean settled = attempt.getSourceSettled() && attempt.getDestinationSettled();
      last.put(attempt.getId(), settled ? "settled" : attempt);
    }
    return last;
  }

  /**
   * The leader is deposed, so many of its open decisions commit all the same, and the other leads.
   */
  void failOver(int surviving) {
    leader.discardDraft();
    requireAgreement(() -> "an undo");
    for (int i = 0; i < surviving; i++) {
      commit(false);
    }
    inLine.clear();
    aside.clear();
    LedgerReplica former = leader;
    leader = follower;
    follower = former;
    leadership++;
    seq = 0;
  }

  void restartFollower() {
    follower = new LedgerReplica(follower.snapshot().get());
    requireAgreement(() -> "a restart");
  }

  private void requireAgreement(Supplier<String> after) {
    LedgerContents expected = LedgerContents.of(shadow);
    Map.of("leader", leader, "follower", follower)
        .forEach((name, replica) -> {
          LedgerContents.of(replica.committed())
              .requireSameAs(expected, () -> "the %s, after %s".formatted(name, after.get()));
          if (LedgerContents.ofDraft(replica) instanceof LedgerContents draft) {
            draft.requireSameAs(
                expected, () -> "the %s's draft, after %s".formatted(name, after.get()));
          }
        });
  }
}
