package waves.control.replica;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.Notices;
import waves.control.SchedulerEffects;
import waves.control.Tuning;
import waves.control.Veto;
import waves.control.leader.Leader;
import waves.control.leader.LeaderView;
import waves.control.ledger.HeavyCommands;
import waves.control.ledger.Invariants;
import waves.control.ledger.Ledger;
import waves.control.ledger.LedgerReplica;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.proto.CloudChanges;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.EventRecord;
import waves.control.proto.HostKey;
import waves.control.proto.Reply;
import waves.control.proto.Snapshot;
import waves.control.proto.ToScheduler;
import waves.planner.api.ClusterView;
import waves.planner.api.Dispatcher;
import waves.planner.links.LinkReading;

/**
 * One scheduler replica's decisions: the ledger always, and a {@link Leader} while it leads. One
 * thread drives it, passing the time of a monotonic clock.
 */
public final class SchedulerCore {
  private final Tuning tuning;
  private final Function<ClusterView, Dispatcher> dispatchers;
  private final SchedulerEffects effects;
  private final Set<String> connected = new LinkedHashSet<>();
  final StoredLedger stored = new StoredLedger();
  private final HeavyCommandQueue heavy = new HeavyCommandQueue(this::movesAreOpen);
  @Nullable Leader leader;

  /** The term in which that leader began. */
  private long leadership;

  private @Nullable DecisionQueue decisions;

  public SchedulerCore(
      Tuning tuning, Function<ClusterView, Dispatcher> dispatchers, SchedulerEffects effects) {
    this.tuning = tuning;
    this.dispatchers = dispatchers;
    this.effects = effects;
  }

  /** This replica's copy, which may be behind. Answer clients through {@link #read}. */
  public Ledger ledger() {
    return stored.get();
  }

  /** The index of this replica's latest event. */
  public long lastEvent() {
    return stored.lastEvent();
  }

  /** It is not known while this replica follows a log of format 5 or before. */
  public SiteSize siteSize() {
    return stored.siteSize();
  }

  /** Up to so many events that follow this index, or null if they are no longer kept. */
  public @Nullable List<EventRecord> eventsAfter(long index, int most) {
    return stored.eventsAfter(index, most);
  }

  public Snapshot snapshot() {
    return beginSnapshot().get();
  }

  /** The state now, for any thread to gather later. */
  public Supplier<Snapshot> beginSnapshot() {
    return stored.snapshot();
  }

  public void restore(Snapshot snapshot) {
    lostLeadership();
    stored.restore(snapshot);
    Invariants.ofAll(ledger())
        .forEach(breach -> effects.faulted(new IllegalStateException(breach)));
  }

  /** A committed entry, in the log's order, with the term in which it was appended. */
  public void applied(long term, Entry entry, double nowS) {
    applied(term, entry, null, nowS);
  }

  /** For a caller that has already made the {@link InventoryIntake} of the entry's command. */
  public void applied(long term, Entry entry, @Nullable InventoryIntake intake, double nowS) {
    if (LedgerReplica.isToHold(entry)) {
      stored.hold(entry, intake);
      if (decisions != null && term == leadership) {
        decisions.decideHeld(entry);
      }
      return;
    }
    LedgerReplica.Stored done = stored.apply(entry);
    done.applied().faults().forEach(effects::faulted);
    Notices.announce(stored.era(), done.applied().attempts(), effects);
    if (leader != null) {
      leader.applied(term, done.entry(), done.applied(), nowS);
      heavy.review(nowS);
    }
  }

  /** At most once a term, and only after every entry of earlier terms has been applied. */
  public void becameLeader(long term, double nowS) {
    lostLeadership();
    leadership = term;
    LedgerReplica replica = stored.takeOver();
    decisions = new DecisionQueue(term, replica, effects);
    leader =
        new Leader(
            term, replica.committed(), decisions, tuning, dispatchers, effects, connected, nowS);
  }

  /**
   * This leader is about to stand again. It stops no more guests, and says when none is stopped.
   */
  public void windDown(Runnable ready, double nowS) {
    if (leader != null) {
      leader.windDown(ready, nowS);
    }
  }

  /** It has won the very next term, so its leases stand, and guests may be stopped again. */
  public void carryOn() {
    if (leader != null) {
      leader.carryOn();
    }
  }

  public void lostLeadership() {
    Leader former = leader;
    leader = null;
    if (decisions != null) {
      decisions.close();
      decisions = null;
    }
    stored.discardDraft();
    if (former != null) {
      former.resign();
      heavy.close();
    }
  }

  public void connected(String host, double nowS) {
    connected.add(host);
    Notices.remind(stored.attempts(), stored.era(), host, effects);
    if (leader != null) {
      leader.connected(host);
    }
  }

  public void disconnected(String host, double nowS) {
    connected.remove(host);
    if (leader != null) {
      leader.disconnected(host, nowS);
    }
  }

  /** A message from the agent that has proved itself to be this host's. */
  public void received(String host, ToScheduler message, double nowS) {
    if (message.hasReport()) {
      Notices.correct(stored.attempts(), stored.era(), host, message.getReport(), effects);
    }
    if (leader != null) {
      leader.received(host, message, nowS);
    }
  }

  public void cloudChanged(CloudChanges changes, Consumer<Boolean> logged) {
    log(Entry.newBuilder().setCloud(changes), logged);
  }

  public void offerKey(HostKey key, Consumer<Boolean> logged) {
    log(Entry.newBuilder().setHostKey(key), logged);
  }

  private void log(Entry.Builder entry, Consumer<Boolean> logged) {
    if (leader == null) {
      logged.accept(false);
    } else {
      leader.log(entry, logged);
    }
  }

  public void counted(LinkReading reading, double nowS) {
    if (leader != null) {
      leader.counted(reading, nowS);
    }
  }

  public void wake(double nowS) {
    if (leader != null) {
      leader.wake(nowS);
      heavy.review(nowS);
    }
  }

  /** Replies once the command has committed, or once this replica is known not to lead. */
  public void command(Command command, Veto veto, Consumer<Reply> replyTo, double nowS) {
    command(Entry.newBuilder().setCommand(command), veto, replyTo, nowS);
  }

  /** The same for an entry with a command, whose inventory may be an edit of the ledger's. */
  public void command(Entry.Builder asked, Veto veto, Consumer<Reply> replyTo, double nowS) {
    if (!(leader instanceof Leader now)) {
      replyTo.accept(Reply.getDefaultInstance());
    } else if (HeavyCommands.isHeavy(asked.getCommand(), ledger())) {
      heavy.add(
          asked.getCommand(), (then, atS) -> now.command(asked, veto, then, atS), replyTo, nowS);
    } else {
      now.command(asked, veto, replyTo, nowS);
    }
  }

  private boolean movesAreOpen() {
    return !ledger().attempts().all().isEmpty() || !ledger().transfers().all().isEmpty();
  }

  /** Shows all that committed before the call, or nothing if this replica does not lead. */
  public void read(Consumer<Optional<LeaderView>> reader, double nowS) {
    if (leader == null) {
      reader.accept(Optional.empty());
    } else {
      leader.read(reader, nowS);
    }
  }

  /** As {@link #read}, but it logs nothing and may be out of date. It is only for caches. */
  public void glance(Consumer<Optional<LeaderView>> reader, double nowS) {
    if (leader == null) {
      reader.accept(Optional.empty());
    } else {
      leader.glance(reader, nowS);
    }
  }

  /** As {@link #read}, and a rack is safe in it only on listings that were made meanwhile. */
  public void readRacks(Consumer<Optional<LeaderView>> reader, double nowS) {
    if (leader == null) {
      reader.accept(Optional.empty());
    } else {
      leader.readRacks(reader, nowS);
    }
  }

  /** The same for what guests elsewhere have open, which is too dear for a read that is polled. */
  public void readRacksAndDisks(Consumer<Optional<LeaderView>> reader, double nowS) {
    if (leader == null) {
      reader.accept(Optional.empty());
    } else {
      leader.readRacksAndDisks(reader, nowS);
    }
  }
}
