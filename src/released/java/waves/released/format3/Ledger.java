package waves.released.format3;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.AgentState;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.Entry;
import waves.released.format3.proto.Reply;
import waves.released.format3.proto.Settings;
import waves.released.site.Host;

/** The state that a log of formats 1 to 3 builds. Only {@link #apply} changes it. */
final class Ledger {
  /** The last of the formats that these rules replay. */
  public static final int FORMAT_VERSION = Format.CURRENT.version();

  private Attempts attempts = new Attempts();
  private History history = new History();
  private Archive archive = new Archive();
  private EventHistory events = new EventHistory();
  private Map<String, AgentState> agents = new LinkedHashMap<>();
  private Map<String, Long> excessBytes = new TreeMap<>();
  private WithdrawnRows withdrawn = new WithdrawnRows();
  private @Nullable Fleet fleet;
  private @Nullable Checkpoint checkpoint;
  private boolean beforeFormat3;
  private Settings settings = Settings.getDefaultInstance();
  private Controls controls = Controls.NONE;
  private Format format = Format.CURRENT;

  /**
   * What an entry did.
   *
   * @param attempts those that began or changed, as they are now
   * @param reply for a command
   * @param faults bugs that it brought out, and that the ledger has outlived
   */
  public record Applied(
      List<Attempt> attempts, @Nullable Reply reply, List<RuntimeException> faults) {}

  /**
   * Throws only for an entry of a later release. Any other would throw on every replica and at
   * every replay, so it is undone, its fault is returned and the ledger is repaired.
   */
  public Applied apply(Entry entry) {
    format = Format.of(entry.getVersion(), "log entry");
    if (format.atLeast(Format.V3) && beforeFormat3) {
      Upgrade.toFormat3(this);
    }
    boolean older = !format.atLeast(Format.V3);
    beforeFormat3 = false;
    Checkpoint undo = older ? null : checkpoint != null ? checkpoint : new Checkpoint(this);
    Fleet before = fleet;
    Applied applied =
        format.atLeast(Format.V2)
            ? attempt(entry, undo)
            : attempt(Format1.asItsWriterReadIt(entry), undo);
    setBeforeFormat3(older);
    boolean plain = applied.faults().isEmpty() && Objects.equals(before, fleet);
    checkpoint = undo != null && plain && undo.extend(entry) ? undo : null;
    format = Format.CURRENT;
    return applied;
  }

  /**
   * @param undo null for the formats in which an entry that fails keeps what it has done
   */
  private Applied attempt(Entry entry, @Nullable Checkpoint undo) {
    List<Attempt> changed = new ArrayList<>();
    List<RuntimeException> faults = new ArrayList<>(0);
    var told = new EventRecords(this, entry.getEpochMs());
    MoveRecords moves = new MoveRecords(this, entry.getEpochMs(), changed, told);
    Fleet before = fleet;
    Reply reply = null;
    try {
      if (!entry.hasCommand()) {
        told.beginIfDue();
      }
      reply = carryOut(entry, moves, told);
    } catch (RuntimeException e) {
      faults.add(new IllegalStateException("a " + entry.getBodyCase() + " entry failed", e));
      reply = entry.hasCommand() ? Commands.failed(entry) : null;
    }
    try {
      tellRest(entry, reply, before, told);
    } catch (RuntimeException e) {
      faults.add(
          new IllegalStateException("the events of a " + entry.getBodyCase() + " entry failed", e));
    }
    if (undo != null && !faults.isEmpty()) {
      become(undo.replay());
      changed.clear();
      moves =
          new MoveRecords(
              this, entry.getEpochMs(), changed, new EventRecords(this, entry.getEpochMs()));
      reply = entry.hasCommand() ? Commands.failed(entry) : null;
    }
    boolean local = faults.isEmpty() && Objects.equals(before, fleet);
    Repairs.check(
        this,
        moves,
        local ? changed : attempts.all(),
        breach -> faults.add(new IllegalStateException(breach)));
    return new Applied(changed, reply, faults);
  }

  /** Takes over all that a snapshot holds. */
  private void become(Ledger other) {
    attempts = other.attempts;
    history = other.history;
    archive = other.archive;
    events = other.events;
    agents = other.agents;
    excessBytes = other.excessBytes;
    withdrawn = other.withdrawn;
    fleet = other.fleet;
    settings = other.settings;
    controls = other.controls;
  }

  /**
   * Adds the events that follow from an entry as a whole. No step of an attempt but a revert can
   * open a safe rack.
   */
  private void tellRest(
      Entry entry, @Nullable Reply reply, @Nullable Fleet before, EventRecords told) {
    if (before != null && !before.equals(fleet)) {
      told.ofInventory(before);
    }
    if (reply != null && reply.getResult() == Reply.Result.ACCEPTED) {
      told.beginIfDue();
    }
    if (entry.hasCommand()
        || entry.hasReconcile()
        || entry.hasRevert()
        || entry.hasRetreat()
        || entry.hasAdvance()) {
      told.review();
    }
  }

  private @Nullable Reply carryOut(Entry entry, MoveRecords moves, EventRecords told) {
    HostRecords hosts = new HostRecords(this, moves, told, entry.getEpochMs());
    Reply reply = null;
    switch (entry.getBodyCase()) {
      case COMMAND -> {
        if (Senders.refusal(this, entry) instanceof Reply refusal) {
          return refusal;
        }
        Intake taken = Intake.of(entry.getCommand());
        reply = new Commands(this, moves, hosts, entry.getEpochMs()).apply(entry, taken);
        if (!format.atLeast(Format.V2)) {
          completeFormat1();
        }
      }
      case PROOF -> {
        entry.getProof().getAllowancesList().forEach(moves::allow);
        entry.getProof().getCostsList().forEach(moves::noteCost);
      }
      case JOINED -> hosts.join(entry.getJoined());
      case ADMIT -> entry.getAdmit().getMovesList().forEach(moves::admit);
      case COMMIT -> moves.commit(entry.getCommit());
      case ABORT -> moves.abort(entry.getAbort());
      case SETTLE -> moves.settle(entry.getSettle());
      case REVERT -> moves.revert(entry.getRevert());
      case RECONCILE -> hosts.reconcile(entry.getReconcile());
      case RETREAT -> moves.retreat(entry.getRetreat());
      case ADVANCE -> moves.advance(entry.getAdvance());
      case USAGE -> history.add(entry.getUsage());
      case FINDINGS -> told.ofFindings(entry.getFindings());
      case BODY_NOT_SET -> throw new IllegalStateException("a log entry of an unknown kind");
    }
    if (fleet != null) {
      fleet.endSuspensions(entry.getEpochMs());
    }
    if (fleet != null && new Requests(this).carryOutCancels()) {
      moves.abortUnwanted("its move was cancelled");
    }
    return reply;
  }

  /**
   * That of the entry that is being applied, and between entries that of the next to be written.
   */
  Format format() {
    return format;
  }

  public boolean hasInventory() {
    return fleet != null;
  }

  /** Only once there is an inventory. A new inventory makes a new fleet. */
  public Fleet fleet() {
    return requireNonNull(fleet, "there is no inventory yet");
  }

  public Attempts attempts() {
    return attempts;
  }

  public History history() {
    return history;
  }

  public EventHistory events() {
    return events;
  }

  public Archive archive() {
    return archive;
  }

  public EvacuationClock clock() {
    return EvacuationClock.of(settings);
  }

  public Settings settings() {
    return settings;
  }

  public Controls controls() {
    return controls;
  }

  /** Incarnation 0 for a host whose agent has never joined. */
  public AgentState agent(String host) {
    return agents.getOrDefault(host, AgentState.getDefaultInstance());
  }

  public Collection<AgentState> agents() {
    return Collections.unmodifiableCollection(agents.values());
  }

  /** The memory that the host has for the VMs that the ledger counts there. */
  long memoryBytes(Host host) {
    return Math.max(0, host.memoryBytes() - excessBytes.getOrDefault(host.name(), 0L));
  }

  /** By host, the memory of strays, and of guests as far as they are larger than listed. */
  public Map<String, Long> excessBytes() {
    return Collections.unmodifiableMap(excessBytes);
  }

  void setExcessBytes(String host, long bytes) {
    excessBytes.compute(host, (_, _) -> bytes > 0 ? bytes : null);
  }

  boolean isBeforeFormat3() {
    return beforeFormat3;
  }

  WithdrawnRows withdrawn() {
    return withdrawn;
  }

  /**
   * Whether a pause or the start time keeps this group, or a lone VM, from moving. No pause holds a
   * group that is seen to be split, and nothing holds one that moves have split. While a split is
   * suspended it is held, and goes on by itself if its member runs again.
   */
  public boolean holds(String group, long epochMs) {
    return controls.holds(epochMs)
        && !(fleet().isSplit(group) && fleet().isCrossing(group))
        && (epochMs < controls.startEpochMs() || !isSeenSplit(group));
  }

  /**
   * Whether hypervisors have listed members in both halls. Only files put one on a host that was
   * declared off and has had no agent since.
   */
  boolean isSeenSplit(String group) {
    return fleet().isSplit(group)
        && fleet().members(group).stream()
                .map(fleet()::get)
                .filter(vm ->
                    fleet().inPlay(vm) && vm.seen() && agent(vm.host().name()).getNonce() != 0)
                .map(vm -> vm.host().hall())
                .distinct()
                .count()
            > 1;
  }

  void setBeforeFormat3(boolean before) {
    beforeFormat3 = before && hasInventory();
  }

  void setFleet(Fleet next) {
    fleet = next;
    excessBytes.keySet().removeIf(host -> next.findHost(host) == null);
    withdrawn.forgetThoseOf(next);
  }

  void setClock(EvacuationClock clock) {
    changeSettings(clock::writeTo);
  }

  /**
   * Works out what format 1 did not record. It goes by the state alone, so that a replica that
   * replays entries agrees with one that restores a snapshot.
   */
  void completeFormat1() {
    if (fleet != null) {
      setClock(clock().guessingWhoSetTheDeadline(fleet.site().evacuation()));
    }
  }

  void putAgent(AgentState agent) {
    agents.put(agent.getHost(), agent);
    if (agent.getOff() != controls.off().contains(agent.getHost())) {
      Set<String> off = new TreeSet<>(controls.off());
      if (!off.remove(agent.getHost())) {
        off.add(agent.getHost());
      }
      controls = controls.withOff(off);
    }
  }

  void changeSettings(Consumer<Settings.Builder> change) {
    Settings.Builder next = settings.toBuilder();
    change.accept(next);
    settings = next.build();
    controls =
        new Controls(
            settings.getPaused(),
            settings.getStartEpochMs(),
            settings.getDeadlineEpochMs(),
            new TreeMap<>(settings.getBudgetsMap()),
            new TreeSet<>(settings.getCordonedList()),
            new TreeSet<>(settings.getStagingGroupsList()),
            controls.off(),
            settings.getStagingAll(),
            settings.getAcknowledgedEpochMs());
  }
}
