package waves.control.ledger;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.history.EventHistory;
import waves.control.ledger.history.History;
import waves.control.ledger.inventory.Intake;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.EvacuationClock;
import waves.control.ledger.rows.FleetIndex;
import waves.control.ledger.rows.HostKeys;
import waves.control.ledger.rows.Transfers;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.Attempt;
import waves.control.proto.Entry;
import waves.control.proto.Era;
import waves.control.proto.Reply;
import waves.control.proto.Scope;
import waves.control.proto.Settings;
import waves.planner.cost.Backlog;
import waves.planner.work.Controls;
import waves.planner.work.Goal;
import waves.site.Host;

/**
 * All that outlives a leader. Only {@link #apply} changes it, and that checks each record against
 * the state that it finds, so the first decision stands whatever a leader believed.
 */
public final class Ledger {
  /**
   * Of the log entries and snapshots that this release writes. Any change in what replay does needs
   * a new one, which an older replica refuses, since it would otherwise differ from its peers.
   */
  public static final int FORMAT_VERSION = 6;

  private Attempts attempts = new Attempts();
  private Transfers transfers = new Transfers();
  private Bookings bookings = new Bookings();
  private HostKeys hostKeys = new HostKeys();
  private History history = new History();
  private Archive archive = new Archive();
  private EventHistory events = new EventHistory();
  private Map<String, AgentState> agents = new LinkedHashMap<>();
  private Map<String, Long> excessBytes = new TreeMap<>();
  private WithdrawnRows withdrawn = new WithdrawnRows();
  private Fleet fleet = new Fleet();

  private @Nullable Checkpoint checkpoint;

  private Settings settings = Settings.getDefaultInstance();
  private Era era = Era.getDefaultInstance();
  private Controls controls = Controls.NONE;
  private @Nullable Scope emptying;
  private @Nullable DiskRules diskRules;
  private @Nullable List<AgentState> outsiders;
  private long revision;
  private long workRevision;
  private long churnRevisions;
  private long rankedForMs;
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
   * Throws only for an entry of another format. Any other would throw on every replica and at every
   * replay, so it is undone, its fault is returned and the ledger is repaired.
   *
   * @param intake of the entry's command, if the caller has made it already
   */
  public Applied apply(Entry entry, @Nullable Intake intake) {
    requireFormat(entry.getVersion(), "log entry");
    Checkpoint undo = checkpoint != null ? checkpoint : new Checkpoint(this);
    SiteIndex files = fleet.files();
    List<Attempt> changed = new ArrayList<>();
    List<RuntimeException> faults = new ArrayList<>(0);
    Reply reply;
    try {
      reply = carryOut(entry, intake, changed);
    } catch (RuntimeException e) {
      faults.add(new IllegalStateException("a " + entry.getBodyCase() + " entry failed", e));
      become(undo.replay());
      changed.clear();
      reply =
          entry.hasCommand() ? Commands.refusal(Commands.FAILED, entry.getEpochMs()).build() : null;
    }
    boolean local = faults.isEmpty() && files.equals(fleet.files());
    long epochMs = entry.getEpochMs();
    Repairs.check(
        this,
        new MoveRecords(
            this, epochMs, entry.getUnconfirmedList(), changed, new EventRecords(this, epochMs)),
        local ? changed : attempts.all(),
        breach -> faults.add(new IllegalStateException(breach)));
    checkpoint = local && faults.isEmpty() && undo.extend(entry) ? undo : null;
    return new Applied(changed, reply, faults);
  }

  static void requireFormat(int version, String what) {
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "a %s has format version %d, and this release reads up to version %d; upgrade this scheduler"
              .formatted(what, version, FORMAT_VERSION));
    }
  }

  /** Takes over all that a snapshot holds. */
  private void become(Ledger other) {
    attempts = other.attempts;
    transfers = other.transfers;
    bookings = other.bookings;
    hostKeys = other.hostKeys;
    history = other.history;
    archive = other.archive;
    events = other.events;
    agents = other.agents;
    outsiders = null;
    excessBytes = other.excessBytes;
    withdrawn = other.withdrawn;
    fleet = other.fleet;

    settings = other.settings;
    era = other.era;
    controls = other.controls;
    assumingMtu = other.assumingMtu;
    rankedForMs = other.rankedForMs;
    revise();
  }

  private @Nullable Reply carryOut(Entry entry, @Nullable Intake intake, List<Attempt> changed) {
    long epochMs = entry.getEpochMs();
    long workBefore = workRevision;
    boolean wasPreparing = transfers.isPreparing();
    var told = new EventRecords(this, epochMs);
    var presences = new Presences(this, told, epochMs);
    var moves = new MoveRecords(this, epochMs, entry.getUnconfirmedList(), changed, told);
    var hosts = new HostRecords(this, moves, presences);
    var copies = new TransferRecords(this, epochMs);
    var booked = new BookingRecords(this, epochMs);
    transfers.forgetChanges();
    presences.expire();
    Reply reply = null;
    switch (entry.getBodyCase()) {
      case COMMAND -> reply = new Commands(this, moves, hosts, epochMs).apply(entry, intake);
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
      case SEEDING -> copies.apply(entry.getSeeding(), moves);
      case BOOKINGS -> booked.apply(entry.getBookings());
      case HOST_KEY -> hostKeys.offered(entry.getHostKey(), settings);
      case RULING -> moves.rule(entry.getRuling());
      case RECONCILE -> hosts.reconcile(entry.getReconcile());
      case RETREAT -> moves.retreat(entry.getRetreat(), entry.getWaysBackList());
      case ADVANCE -> moves.advance(entry.getAdvance());
      case CLOUD -> new CloudRecords(this, moves, presences).apply(entry.getCloud());
      case USAGE -> history.add(entry.getUsage());
      case FINDINGS -> {
        told.ofFindings(entry.getFindings());
        new DrainCommands(this, epochMs).noteEmptied(entry.getFindings().getEmptiedList());
      }
      case BODY_NOT_SET -> throw new IllegalStateException("a log entry of an unknown kind");
    }
    told.ofPreparation(wasPreparing);
    if (entry.hasCommand()) {
      new ShutOffVms(this).releaseLeft(moves, presences);
    }
    boolean started = fleet.setBeforeStart(epochMs < settings.getStartEpochMs());
    boolean mayChangeRoom =
        (reply != null && reply.getResult() == Reply.Result.ACCEPTED)
            || entry.hasFindings()
            || entry.hasSettle()
            || workRevision != workBefore;
    if ((mayChangeRoom || entry.hasDisks() || entry.hasReconcile())
        && new ProgramRuns(this).presumeLost()) {
      followDrains();
      moves.abortUnwanted("a program may be working on its destination");
    }
    boolean redirected = mayChangeRoom && new FullHalls(this).review();
    if (fleet.groups().takeGoalsChanged() || started || redirected) {
      revise();
      moves.abortUnwanted("its group is no longer to move that way");
    }
    FinishedTimes.review(this);
    if (rankedForMs != nightDeadlineEpochMs() && !controls.drains().isEmpty()) {
      followDrains();
    }
    new DrainReturns(this, epochMs).endFinished();
    changed.forEach(copies::follow);
    changed.forEach(booked::follow);
    fleet.requests().dropUnused();
    if (entry.hasCommand() || entry.hasReconcile() || workRevision != workBefore) {
      booked.reviewAll();
      told.review();
    }
    return reply;
  }

  public boolean hasInventory() {
    return !fleet.files().equals(SiteIndex.NONE);
  }

  /** It is empty before the first inventory. */
  public Fleet fleet() {
    return fleet;
  }

  /** All the hosts that drains are to empty. */
  public Scope emptying() {
    if (emptying == null) {
      emptying = fleet.scopes().union(fleet.files());
    }
    return emptying;
  }

  public Attempts attempts() {
    return attempts;
  }

  public Transfers transfers() {
    return transfers;
  }

  public Bookings bookings() {
    return bookings;
  }

  public DiskRules diskRules() {
    if (diskRules == null) {
      diskRules = DiskRules.of(this);
    }
    return diskRules;
  }

  public HostKeys hostKeys() {
    return hostKeys;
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

  /** The host as the files have it. One that they have dropped stands where it stood. */
  @Nullable Host lastKnown(String host) {
    AgentState agent = agent(host);
    return fleet.findHost(host) == null && !agent.getLastHall().isEmpty()
        ? new Host(host, agent.getLastHall(), agent.getLastRack(), 0, 0, 0)
        : fleet.findHost(host);
  }

  /**
   * For a command that empties a hall into these targets. It opens a target's closed hosts only if
   * it goes the way back of the evacuation that emptied them. Any other may find them powered off.
   */
  void reopenSwapped(String fromHall, List<String> targets) {
    reopenHalls(hall ->
        targets.contains(hall)
            && settings()
                .getEvacuatedIntoOrDefault(hall, Settings.Halls.getDefaultInstance())
                .getNamesList()
                .contains(fromHall));
  }

  /** Opens the closed hosts of the halls that a command names, or swaps for the emptied one. */
  void reopenHalls(Predicate<String> halls) {
    fleet.reopen(name -> lastKnown(name) instanceof Host host && halls.test(host.hall()));
  }

  /** Whether leave that is given now is meant for the next evacuation. */
  boolean isBetweenEvacuations() {
    return fleet.vmsLeft() == 0 || settings.getAcknowledgedEpochMs() == 0;
  }

  /** Ends all leave to stage, but for what was given ahead of the evacuation that begins. */
  void endStaging() {
    changeSettings(next -> {
      next.setStagingAll(settings.getStagingAhead());
      next.clearStagingGroups().addAllStagingGroups(settings.getStagingGroupsAheadList());
    });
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

  /** The agents whose hosts the files lack. */
  public List<AgentState> outsiders() {
    if (outsiders == null) {
      outsiders =
          agents.values().stream()
              .filter(agent -> fleet.findHost(agent.getHost()) == null)
              .toList();
    }
    return outsiders;
  }

  /** Rises when the inventory, the goals or the settings change. It is local to this replica. */
  public long revision() {
    return revision;
  }

  /** As {@link #revision}, but not for a change of the settings alone. */
  public long workRevision() {
    return workRevision;
  }

  /** As {@link #revision}, but not for the coming and going of VMs. */
  public long rulesRevision() {
    return revision - churnRevisions;
  }

  /** Whether some agents pay for packet headers on the links that name no MTU. */
  public boolean assumesMtu() {
    return assumingMtu > 0;
  }

  /** The work that is left now. Another thread may gather it, at any later time. */
  public Supplier<Backlog> backlog(long epochMs) {
    return Backlogs.of(this, false, epochMs);
  }

  /** The same, with the moves that a preparation expects. */
  public Supplier<Backlog> preparedBacklog(long epochMs) {
    return Backlogs.of(this, true, epochMs);
  }

  /** The host, with the room that it has for the VMs that the ledger counts there. */
  Host usable(Host listed) {
    Host host = fleet.cloud().over(listed, fleet.site().limits());
    return host.withMemory(
        Math.max(0, host.memoryBytes() - excessBytes.getOrDefault(host.name(), 0L)));
  }

  /** By host, the memory of strays, and of guests as far as they are larger than listed. */
  public Map<String, Long> excessBytes() {
    return Collections.unmodifiableMap(excessBytes);
  }

  void setExcessBytes(String host, long bytes) {
    excessBytes.compute(host, (_, _) -> bytes > 0 ? bytes : null);
    revise();
  }

  WithdrawnRows withdrawn() {
    return withdrawn;
  }

  /**
   * Whether a pause or the start time keeps this VM and its group from moving. No pause holds a
   * group that is seen to be split from crossing, and nothing holds one that moves have split.
   * While a split is suspended it is held, and goes on by itself if its member runs again.
   */
  public boolean holds(VmState vm, long epochMs) {
    if (vm.staysInHall()) {
      return holdsWhole(vm, epochMs);
    }
    return !fleet.groups().of(vm.group()).mustGoOn()
        && (epochMs < startEpochMs(vm) || (settings.getPaused() && !isSeenSplit(vm.group())));
  }

  /** The same, were its group whole. */
  public boolean holdsWhole(VmState vm, long epochMs) {
    return epochMs < startEpochMs(vm) || settings.getPaused();
  }

  private long startEpochMs(VmState vm) {
    return vm.goal() instanceof Goal goal
        ? controls.termsOf(goal).startEpochMs()
        : settings.getStartEpochMs();
  }

  /**
   * Whether hypervisors have listed members in both halls. Only files put one on a host that was
   * declared off and has had no agent since.
   */
  boolean isSeenSplit(String group) {
    return fleet.isSplit(group)
        && Splits.spansHalls(
            fleet.get(fleet.members(group)).stream()
                .filter(vm ->
                    vm.inPlay() && vm.confirmed() && agent(vm.host().name()).getNonce() != 0));
  }

  void setFiles(SiteIndex next) {
    fleet.setFiles(next);
    outsiders = null;

    excessBytes.keySet().removeIf(host -> next.findHost(host) == null);
    revise();
  }

  void setClock(EvacuationClock clock) {
    changeSettings(clock::writeTo);
  }

  void putAgent(AgentState agent) {
    boolean assumed = assumesMtu();
    if (outsiders != null && fleet.findHost(agent.getHost()) == null) {
      outsiders = null;
    }
    AgentState before = agents.put(agent.getHost(), agent);
    assumingMtu +=
        (agent.getAssumesMtu() ? 1 : 0) - (before != null && before.getAssumesMtu() ? 1 : 0);
    if (assumed != assumesMtu()) {
      revise();
    }
    if (agent.getOff() != controls.off().contains(agent.getHost())) {
      Set<String> off = new TreeSet<>(controls.off());
      FleetIndex.list(off, agent.getHost(), agent.getOff());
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
            settings.getAcknowledgedEpochMs(),
            controls.drains(),
            controls.emptied(),
            controls.emptiedLater(),
            controls.closed());
    revision++;
  }

  /** After any change of the requests or the files. */
  void followDrains() {
    rankedForMs = nightDeadlineEpochMs();
    controls = fleet.hostDrains().into(controls, rankedForMs);
    revise();
  }

  private long nightDeadlineEpochMs() {
    return fleet.vmsLeft() > 0 ? settings.getDeadlineEpochMs() : 0;
  }

  /** A VM has come or gone, or takes more room than it was thought to. */
  void reviseForChurn() {
    churnRevisions++;
    revision++;
    workRevision++;
    diskRules = null;
  }

  void revise() {
    revision++;
    workRevision++;
    diskRules = null;
    emptying = null;
  }
}
