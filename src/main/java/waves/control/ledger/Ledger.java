package waves.control.ledger;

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
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.proto.AgentState;
import waves.control.proto.Attempt;
import waves.control.proto.Entry;
import waves.control.proto.Era;
import waves.control.proto.Reply;
import waves.control.proto.Settings;
import waves.planner.Backlog;
import waves.planner.Controls;
import waves.planner.Goal;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * All that outlives a leader. Only {@link #apply} changes it, and that checks each record against
 * the state that it finds, so the first decision stands whatever a leader believed.
 */
public final class Ledger {
  /** Of the log entries and snapshots that this release writes. */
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
  private Era era = Era.getDefaultInstance();
  private Controls controls = Controls.NONE;
  private Format format = Format.CURRENT;
  private long revision;
  private long workRevision;
  private int assumingMtu;

  /**
   * What an entry did.
   *
   * @param attempts those that began or changed, as they are now
   * @param reply for a command
   * @param faults bugs that it brought out, and that the ledger has outlived
   */
  public record Applied(
      List<Attempt> attempts, @Nullable Reply reply, List<RuntimeException> faults) {}

  public Applied apply(Entry entry) {
    return apply(entry, null);
  }

  /**
   * Throws only for an entry of a later release. Any other would throw on every replica and at
   * every replay, so it is undone, its fault is returned and the ledger is repaired.
   *
   * @param intake of the entry's command, if the caller has made it already
   */
  public Applied apply(Entry entry, @Nullable Intake intake) {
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
            ? attempt(entry, intake, undo)
            : attempt(Format1.asItsWriterReadIt(entry), null, undo);
    setBeforeFormat3(older);
    boolean plain = applied.faults().isEmpty() && Objects.equals(before, fleet);
    checkpoint = undo != null && plain && undo.extend(entry) ? undo : null;
    format = Format.CURRENT;
    return applied;
  }

  /**
   * @param undo null for the formats in which an entry that fails keeps what it has done
   */
  private Applied attempt(Entry entry, @Nullable Intake intake, @Nullable Checkpoint undo) {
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
      reply = carryOut(entry, intake, moves, told);
    } catch (RuntimeException e) {
      faults.add(new IllegalStateException("a " + entry.getBodyCase() + " entry failed", e));
      reply = entry.hasCommand() ? Commands.failed(entry) : null;
      revise();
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
    era = other.era;
    controls = other.controls;
    assumingMtu = other.assumingMtu;
    revise();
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
        || entry.hasRuling()
        || entry.hasRetreat()
        || entry.hasAdvance()) {
      told.review();
    }
  }

  private @Nullable Reply carryOut(
      Entry entry, @Nullable Intake intake, MoveRecords moves, EventRecords told) {
    HostRecords hosts = new HostRecords(this, moves, told, entry.getEpochMs());
    Reply reply = null;
    switch (entry.getBodyCase()) {
      case COMMAND -> {
        if (Senders.refusal(this, entry) instanceof Reply refusal) {
          return refusal;
        }
        Intake taken = intake != null ? intake : Intake.of(entry.getCommand());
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
      case DISKS -> Eras.apply(this, entry.getDisks(), moves, entry.getEpochMs());
      case RULING -> moves.rule(entry.getRuling());
      case RECONCILE -> hosts.reconcile(entry.getReconcile());
      case RETREAT -> moves.retreat(entry.getRetreat());
      case ADVANCE -> moves.advance(entry.getAdvance());
      case USAGE -> history.add(entry.getUsage());
      case FINDINGS -> told.ofFindings(entry.getFindings());
      case BODY_NOT_SET -> throw new IllegalStateException("a log entry of an unknown kind");
    }
    if (fleet != null && fleet.endSuspensions(entry.getEpochMs())) {
      revise();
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

  public Era era() {
    return era;
  }

  void setEra(Era next) {
    era = next;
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

  /** Rises when the inventory, the goals or the settings change. It is local to this replica. */
  public long revision() {
    return revision;
  }

  /** As {@link #revision}, but not for a change of the settings alone. */
  public long workRevision() {
    return workRevision;
  }

  /** Whether some agents pay for packet headers on the links that name no MTU. */
  public boolean assumesMtu() {
    return assumingMtu > 0;
  }

  /** The work that is left now. Another thread may gather it, at any later time. */
  public Supplier<Backlog> backlog(long epochMs) {
    List<Tracked> all = fleet().copyOfAll();
    Function<Tracked, @Nullable Goal> goalOf = fleet().goals();
    Site site = lessExcess(assumesMtu() ? fleet().site().withAssumedMtu() : fleet().site());
    Controls controlsNow = controls;
    Set<String> emptying =
        settings().getWholeHall() ? Set.of() : Set.copyOf(settings().getEmptyingHostsList());
    Map<String, String> inFlight = new LinkedHashMap<>();
    attempts.all().stream()
        .filter(MoveRecords::undecided)
        .forEach(attempt -> inFlight.put(attempt.getVm(), attempt.getDestination()));
    return () -> {
      List<Vm> vms = new ArrayList<>();
      Map<String, Goal> goals = new LinkedHashMap<>();
      for (Tracked tracked : all) {
        Goal goal = goalOf.apply(tracked);
        if (tracked.present()) {
          // A group that turns back is exempt on the hosts that it left. Admission guards the rest.
          boolean turnsBack = goal != null && !goal.hall().equals(tracked.state().getGoalHall());
          vms.add(turnsBack ? tracked.vm().withoutConstraints() : tracked.vm());
        }
        if (goal != null) {
          boolean ofEvacuation =
              tracked.state().getGoalHall().equals(site.evacuation().to())
                  && (emptying.isEmpty()
                      || emptying.contains(tracked.host().name())
                      || emptying.contains(tracked.state().getHome()));
          goals.put(tracked.name(), ofEvacuation ? goal : goal.forRequest("moves"));
        }
      }
      return new Backlog(site.withVms(vms), goals, inFlight, controlsNow, epochMs);
    };
  }

  private Site lessExcess(Site site) {
    return excessBytes.isEmpty()
        ? site
        : site.withHosts(
            site.hosts().stream().map(host -> host.withMemory(memoryBytes(host))).toList());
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
    revise();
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
    revise();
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
    boolean assumed = assumesMtu();
    AgentState before = agents.put(agent.getHost(), agent);
    assumingMtu +=
        (agent.getAssumesMtu() ? 1 : 0) - (before != null && before.getAssumesMtu() ? 1 : 0);
    if (assumed != assumesMtu()) {
      revise();
    }
    if (agent.getOff() != controls.off().contains(agent.getHost())) {
      Set<String> off = new TreeSet<>(controls.off());
      if (!off.remove(agent.getHost())) {
        off.add(agent.getHost());
      }
      controls = controls.withOff(off);
      revise();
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
    revision++;
  }

  void revise() {
    revision++;
    workRevision++;
  }
}
