package waves.control.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Ledger.Applied;
import waves.control.ledger.LedgerRules.Decided;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.tables.Changes;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Decision;
import waves.control.proto.Entry;
import waves.control.proto.Reply;
import waves.control.proto.Snapshot;

/**
 * One scheduler's two ledgers. The committed one has what the log has committed, and is the only
 * one that agents, readers and the leader see. The draft runs ahead of it on the leader, by the
 * entries that have been decided and have yet to commit.
 *
 * <p>The two share their rows. Whichever takes an entry first derives what follows from it, and the
 * other copies its changes. A follower so keeps its draft current, and can decide once it leads.
 */
public final class LedgerReplica {
  /** A decision that would make an entry larger than this is undone, and its command refused. */
  public static final int MOST_ENTRY_BYTES = 1 << 30;

  /**
   * A larger command is held before it is decided. It then holds up no entry behind it in the log,
   * and a scheduler can read its inventory on another thread.
   */
  private static final int MOST_UNHELD_BYTES = 64 << 10;

  /** Runs the rules. Only a test has other rules than {@link LedgerRules#decide}. */
  interface Decider {
    Decided decide(Ledger draft, Entry entry, @Nullable InventoryIntake intake);
  }

  /**
   * A committed entry, and what it did.
   *
   * @param entry with its whole command, even if that was held
   */
  public record Stored(Entry entry, Applied applied) {}

  private record Held(Entry entry, @Nullable InventoryIntake intake) {}

  /** {@code commit} makes the decision's changes in the committed ledger. */
  private record Pending(Entry proposed, Decided decided, Runnable commit) {}

  /** A decision that has changed the draft, and has yet to get its place in the log. */
  private record Drafted(Pending pending, Entry.Builder logged) {}

  private final Decider rules;
  private final Ledger committed;
  private final Ledger draft;

  /** The decisions by which the draft is ahead, oldest first. */
  private final Deque<Pending> pending = new ArrayDeque<>();

  /** By seq, the commands that the latest leadership has logged and has yet to decide. */
  private final Map<Long, Held> held = new TreeMap<>();

  private long lastDecision;

  /**
   * The latest format that has committed, which snapshots carry. So a scheduler of the release
   * before can read them until one of this release has led.
   */
  private int format = Ledger.FIRST_ROW_FORMAT;

  /** The decision for which another thread has the draft. Nothing else may touch that meanwhile. */
  private @Nullable Supplier<Drafted> lent;

  public LedgerReplica() {
    this(new Ledger(), LedgerRules::decide);
  }

  public LedgerReplica(Snapshot snapshot) {
    this(LedgerSnapshots.restore(snapshot), LedgerRules::decide);
    lastDecision = snapshot.getLastDecision();
    format = snapshot.getVersion();
    snapshot.getHeldList().forEach(entry -> hold(entry, null));
  }

  LedgerReplica(Ledger ledger, Decider rules) {
    this.rules = rules;
    committed = ledger;
    draft = ledger.copy();
  }

  public Ledger committed() {
    return committed;
  }

  Ledger draft() {
    return draft;
  }

  boolean isDraftAhead() {
    return !pending.isEmpty() || isDraftLent();
  }

  /** The committed state now, for any thread to gather later. */
  public Supplier<Snapshot> snapshot() {
    Supplier<Snapshot> begun = LedgerSnapshots.begin(committed);
    long last = lastDecision;
    int version = format;
    List<Entry> commands = held.values().stream().map(Held::entry).toList();
    return () ->
        begun.get().toBuilder()
            .setVersion(version)
            .setLastDecision(last)
            .addAllHeld(commands)
            .build();
  }

  /**
   * Returns what the leader must log for an entry that it proposes. Decisions must commit in the
   * order in which they are made. So a large command is returned undecided, for other entries to
   * overtake: once it has committed, {@link #hold} it and then {@link #decideHeld}.
   */
  public Entry propose(Entry entry) {
    return isLarge(entry) ? entry : place(decide(entry, null, false));
  }

  /** Whether a proposed entry must be logged undecided first. */
  public static boolean isLarge(Entry entry) {
    return entry.hasEdit() || entry.getCommand().getSerializedSize() > MOST_UNHELD_BYTES;
  }

  /** Whether a committed entry is a command that is only to be held. */
  public static boolean isToHold(Entry entry) {
    return Ledger.reads(entry.getVersion()) && !entry.hasDecision();
  }

  /** Keeps a committed command for its decision. The caller may have made its intake already. */
  public void hold(Entry entry, @Nullable InventoryIntake intake) {
    reach(entry);
    held.put(entry.getSeq(), new Held(entry, intake));
  }

  /** Notes the format and the leadership that the log has reached with this entry. */
  private void reach(Entry entry) {
    Ledger.requireFormat(entry.getVersion(), "log entry");
    format = Math.max(format, entry.getVersion());
    // A leader that has been replaced decides nothing more, and its commands' senders try again.
    held.values().removeIf(one -> one.entry().getLeadership() != entry.getLeadership());
  }

  /** Returns what the leader must log next for a command of its own that is now held. */
  public Entry decideHeld(Entry entry) {
    return place(decide(entry, intakeOfHeld(entry), true));
  }

  private @Nullable InventoryIntake intakeOfHeld(Entry entry) {
    return requireNonNull(held.get(entry.getSeq())).intake();
  }

  /**
   * Returns the work of deciding an entry, for any thread to run. Until {@link #takeDraftBack},
   * earlier decisions may be stored, but no other may be made except by {@link #decideNothing}.
   */
  public Runnable lendDraft(Entry entry, boolean isHeld) {
    InventoryIntake intake = isHeld ? intakeOfHeld(entry) : null;
    Supplier<Drafted> work = Suppliers.memoize(() -> decide(entry, intake, isHeld));
    lent = work;
    return () -> {
      var _ = work.get();
    };
  }

  public boolean isDraftLent() {
    return lent != null;
  }

  /** Returns what must be logged for the entry of {@link #lendDraft}, and waits for that. */
  public Entry takeDraftBack() {
    // The work is done once: here if the other thread has not begun it, and otherwise there.
    Drafted drafted = requireNonNull(lent).get();
    lent = null;
    return place(drafted);
  }

  /** Returns the entry as one that changes no row. That needs no draft, and runs no rule. */
  public Entry decideNothing(Entry entry) {
    var nothing = new Decided(Applied.elsewhere(List.of(), List.of()), Changes.NONE, null);
    return place(new Drafted(new Pending(entry, nothing, () -> {}), entry.toBuilder()));
  }

  private Entry place(Drafted next) {
    pending.add(next.pending());
    next.logged().getDecisionBuilder().setNumber(lastDecision + pending.size());
    return next.logged().build();
  }

  /** It reads and writes only the draft. */
  private Drafted decide(Entry entry, @Nullable InventoryIntake intake, boolean isHeld) {
    Decided decided = rules.decide(draft, entry, intake);
    Entry.Builder logged = entry.toBuilder();
    if (isHeld) {
      logged.clearEdit().setCommand(heading(entry.getCommand()));
    }
    draft.fleet().filesCodec().expect(decided::intake);
    logged
        .getDecisionBuilder()
        .setOfHeld(isHeld)
        .addAllAnnounced(
            decided.applied().attempts().stream().map(Attempt::getId).distinct().toList())
        .addAllTables(decided.changes().encode());
    draft.fleet().filesCodec().expect(() -> null);
    if (logged.build().getSerializedSize() > MOST_ENTRY_BYTES && entry.getVeto().isEmpty()) {
      undo(decided);
      String why = "it would change more than the log can take at once; give it for fewer VMs";
      return decide(entry.toBuilder().setVeto(why).build(), intake, isHeld);
    }
    Runnable commit = draft.prepareCopy(decided.changes(), committed);
    return new Drafted(new Pending(entry, decided, commit), logged);
  }

  /** A command's id, user and kind. */
  private static Command heading(Command command) {
    Command.Builder heading =
        Command.newBuilder().setId(command.getId()).setUser(command.getUser());
    var body = Command.getDescriptor().findFieldByNumber(command.getBodyCase().getNumber());
    return (body == null ? heading : heading.setField(body, heading.getField(body))).build();
  }

  /** Takes a committed decision, in the log's order. No rule runs. */
  public Stored store(Entry entry) {
    reach(entry);
    Decision decision = entry.getDecision();
    Held command = decision.getOfHeld() ? held.remove(entry.getSeq()) : new Held(entry, null);
    if (decision.getNumber() != lastDecision + 1 || command == null) {
      return skip(entry);
    }
    lastDecision++;
    if (pending.peek() instanceof Pending own
        && own.proposed().getLeadership() == entry.getLeadership()
        && own.proposed().getSeq() == entry.getSeq()) {
      pending.remove();
      own.commit().run();
      return new Stored(own.proposed(), own.decided().applied());
    }
    discardDraft();
    return new Stored(command.entry(), Applied.elsewhere(storeRows(decision, command), List.of()));
  }

  /** Returns the attempts that began or changed. */
  private List<Attempt> storeRows(Decision decision, Held command) {
    if (decision.getTablesCount() + decision.getAnnouncedCount() == 0) {
      return List.of();
    }
    Fleet fleet = committed.fleet();
    SiteIndex files = fleet.files();
    fleet
        .filesCodec()
        .expect(() ->
            command.intake() != null
                ? command.intake()
                : InventoryIntake.of(command.entry(), files));
    committed.tables().begin();
    committed.tables().store(decision.getTablesList());
    List<Attempt> attempts = committed.attempts().latest(decision.getAnnouncedList());
    new Derivations(committed).run();
    fleet.filesCodec().expect(() -> null);
    committed.forgetNotes();
    committed.tables().end().copyTo(draft.tables());
    draft.forgetNotes();
    return attempts;
  }

  /**
   * The log has lost an entry on which this one rests, which only a bug can cause. Its rows would
   * mix two histories, so every replica passes over it, and the leader decides afresh from here.
   */
  private Stored skip(Entry entry) {
    discardDraft();
    var fault =
        new IllegalStateException(
            "decision %d does not follow from the log, which ends at decision %d, and was ignored"
                .formatted(entry.getDecision().getNumber(), lastDecision));
    Reply reply = entry.hasCommand() ? Reply.getDefaultInstance() : null;
    return new Stored(entry, new Applied(List.of(), List.of(), reply, List.of(fault)));
  }

  /**
   * Undoes the decisions that have not committed. Any that commits later is stored as any other.
   */
  public void discardDraft() {
    if (isDraftLent()) {
      takeDraftBack();
    }
    while (isDraftAhead()) {
      undoLatest();
    }
  }

  /** Returns what that decision would have done. */
  Applied undoLatest() {
    return undo(pending.removeLast().decided());
  }

  private Applied undo(Decided decided) {
    decided.changes().undo();
    draft.forgetNotes();
    return decided.applied();
  }
}
