package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static waves.control.ledger.tables.NotLogged.Reason.INDEX;
import static waves.control.ledger.tables.NotLogged.Reason.LOCAL;

import java.util.ArrayList;
import java.util.Collection;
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
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.DiskCopies;
import waves.control.ledger.rows.EvacuationClock;
import waves.control.ledger.rows.FleetIndex;
import waves.control.ledger.rows.HostKeys;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.Changes;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.AgentState;
import waves.control.proto.Attempt;
import waves.control.proto.Entry;
import waves.control.proto.Era;
import waves.control.proto.Reply;
import waves.control.proto.Scope;
import waves.control.proto.Settings;
import waves.control.proto.TableName;
import waves.control.proto.Transfer;
import waves.planner.cost.Backlog;
import waves.planner.work.Controls;
import waves.planner.work.Goal;
import waves.site.Host;

/**
 * All that outlives a leader. Every part of it is a {@link RowTable} or a {@link Cell}, whose
 * changes are noted. So the {@link LedgerRules} run on one ledger alone, the leader's draft, and
 * every other gets the rows that they changed: see {@link LedgerReplica}.
 */
public final class Ledger {
  /**
   * Of the log entries and snapshots that this release writes. A changed rule needs no new one. A
   * new table or field does, since an older scheduler would drop it or decide without it.
   */
  public static final int FORMAT_VERSION = 7;

  /**
   * The first format whose entries hold rows. Each later one only adds tables and fields, so this
   * ledger reads all of them as they are.
   */
  public static final int FIRST_ROW_FORMAT = 6;

  private final Tables tables = new Tables();
  private final Archive archive = new Archive(tables, this);
  private final Fleet fleet = new Fleet(tables);
  private final Attempts attempts = new Attempts(tables);
  private final DiskCopies transfers = new DiskCopies(tables);
  private final Bookings bookings = new Bookings(tables);
  private final HostKeys hostKeys = new HostKeys(tables);
  private final History history = new History(tables);
  private final EventHistory events = new EventHistory(tables);
  private final WithdrawnRows withdrawn = new WithdrawnRows(tables);
  private final RuleEdits ruleEdits = new RuleEdits(tables);
  private final RowTable<String, AgentState> agents =
      tables.logged(
          TableName.AGENTS,
          new LinkedHashMap<>(),
          RowCodec.STRING,
          RowCodec.of(AgentState.parser()));
  private final RowTable<String, Long> excessBytes =
      tables.logged(TableName.EXCESS_BYTES, new TreeMap<>(), RowCodec.STRING, RowCodec.LONG);
  private final Cell<Settings> settings =
      tables.loggedCell(
          TableName.SETTINGS, Settings.getDefaultInstance(), RowCodec.of(Settings.parser()));
  private final Cell<Era> era =
      tables.loggedCell(TableName.ERA, Era.getDefaultInstance(), RowCodec.of(Era.parser()));
  private final Cell<Controls> controls = tables.derivedCell(Controls.NONE);

  /** The evacuation's deadline by which the drains in {@link #controls} were last ranked. */
  @NotLogged(LOCAL)
  private final Cell<Long> rankedForMs = tables.derivedCell(0L);

  @NotLogged(LOCAL)
  private final Cell<Long> revision = tables.derivedCell(0L);

  @NotLogged(LOCAL)
  private final Cell<Long> workRevision = tables.derivedCell(0L);

  @NotLogged(LOCAL)
  private final Cell<Long> churnRevisions = tables.derivedCell(0L);

  @NotLogged(LOCAL)
  private @Nullable Scope emptying;

  @NotLogged(LOCAL)
  private @Nullable DiskRules diskRules;

  @NotLogged(LOCAL)
  private @Nullable List<AgentState> outsiders;

  /** The files for which {@link #outsiders} holds. */
  @NotLogged(LOCAL)
  private SiteIndex outsidersIn = SiteIndex.NONE;

  @NotLogged(INDEX)
  private int assumingMtu;

  /** The hosts of {@link #agentsWithShutOffVms}. */
  @NotLogged(INDEX)
  private final Set<String> withShutOffVms = new TreeSet<>();

  /**
   * What an entry did.
   *
   * @param attempts those that began or changed, as they are now
   * @param transfers the same for transfers of disks. Only the leader that decided it has them
   * @param reply for a command, on that leader
   * @param faults bugs that it brought out, and that the ledger has outlived
   */
  public record Applied(
      List<Attempt> attempts,
      List<Transfer> transfers,
      @Nullable Reply reply,
      List<RuntimeException> faults) {
    /** As a replica sees an entry that another has decided. */
    public static Applied elsewhere(List<Attempt> attempts, List<RuntimeException> faults) {
      return new Applied(attempts, List.of(), null, faults);
    }
  }

  public Ledger() {
    agents.indexedBy(this::followAgent);
    workRevision.onChange(() -> {
      diskRules = null;
      emptying = null;
    });
  }

  /** Runs the rules here, and logs nothing. It is for a copy, as in a preview of a command. */
  public Applied apply(Entry entry) {
    return apply(entry, null);
  }

  /** For a caller that has already made the {@link InventoryIntake} of the entry's command. */
  public Applied apply(Entry entry, @Nullable InventoryIntake intake) {
    return LedgerRules.decide(this, entry, intake).applied();
  }

  Tables tables() {
    return tables;
  }

  /** A ledger that shares every row with this one. */
  Ledger copy() {
    var copy = new Ledger();
    tables.copyTo(copy.tables);
    copy.forgetNotes();
    return copy;
  }

  /**
   * Returns what makes the changes that this ledger has just taken in the other. A table that they
   * rewrite is copied and indexed now, on the caller's thread, and later taken over in one step.
   */
  Runnable prepareCopy(Changes changes, Ledger other) {
    List<Runnable> steps = new ArrayList<>(0);
    Changes rest =
        events.prepareCopy(fleet.prepareCopy(changes, other.fleet, steps), other.events, steps);
    return () -> {
      steps.forEach(Runnable::run);
      rest.copyTo(other.tables);
      other.forgetNotes();
    };
  }

  /** Drops the notes that rules leave for the end of an entry, after changes that no rule made. */
  void forgetNotes() {
    fleet.requests().forgetUnused();
    fleet.groups().forgetOutdated();
    transfers.takeChanged();
  }

  static boolean reads(int version) {
    return version >= FIRST_ROW_FORMAT && version <= FORMAT_VERSION;
  }

  static void requireFormat(int version, String what) {
    if (!reads(version)) {
      throw new IllegalStateException(
          "a %s has format version %d, and this release reads up to version %d; upgrade this scheduler"
              .formatted(what, version, FORMAT_VERSION));
    }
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

  public DiskCopies transfers() {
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
    return era.get();
  }

  void setEra(Era next) {
    era.set(next);
  }

  public Archive archive() {
    return archive;
  }

  public EvacuationClock clock() {
    return EvacuationClock.of(settings());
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
    reopenHalls(hall -> targets.contains(hall) && wasEvacuatedInto(hall, fromHall));
  }

  /** Notes where an evacuation leads, so that a later one is known for its way back. */
  void noteDirection(SiteIndex files) {
    var targets = Settings.Halls.newBuilder().addAllNames(files.toHalls()).build();
    changeSettings(next -> next.putEvacuatedInto(files.fromHall(), targets));
  }

  /** As {@link Fleet#keepEmptied}. The hosts that a return closes open to the way out again. */
  void keepEmptied() {
    if (fleet.isReturning() && !fleet.returnsUnswapped()) {
      noteDirection(fleet.files());
    }
    fleet.keepEmptied();
  }

  boolean wasEvacuatedInto(String hall, String target) {
    return settings()
        .getEvacuatedIntoOrDefault(hall, Settings.Halls.getDefaultInstance())
        .getNamesList()
        .contains(target);
  }

  /** Opens the closed hosts of the halls that a command names, or swaps for the emptied one. */
  void reopenHalls(Predicate<String> halls) {
    fleet.reopen(name -> lastKnown(name) instanceof Host host && halls.test(host.hall()));
  }

  /** Whether leave that is given now is meant for the next evacuation. */
  boolean isBetweenEvacuations() {
    return fleet.vmsLeft() == 0 || settings().getAcknowledgedEpochMs() == 0;
  }

  /** Ends all leave to stage, but for what was given ahead of the evacuation that begins. */
  void endStaging() {
    changeSettings(next -> {
      next.setStagingAll(settings().getStagingAhead());
      next.clearStagingGroups().addAllStagingGroups(settings().getStagingGroupsAheadList());
    });
  }

  public Settings settings() {
    return settings.get();
  }

  public Controls controls() {
    return controls.get();
  }

  /** Incarnation 0 for a host whose agent has never joined. */
  public AgentState agent(String host) {
    return agents.asMap().getOrDefault(host, AgentState.getDefaultInstance());
  }

  public Collection<AgentState> agents() {
    return agents.values();
  }

  /** The agents whose hosts have definitions that stay, or VMs that the operator has left. */
  public List<AgentState> agentsWithShutOffVms() {
    return withShutOffVms.stream().map(agents::get).toList();
  }

  /** The agents whose hosts the files lack. */
  public List<AgentState> outsiders() {
    if (outsiders == null || !outsidersIn.equals(fleet.files())) {
      outsidersIn = fleet.files();
      outsiders =
          agents.values().stream()
              .filter(agent -> fleet.findHost(agent.getHost()) == null)
              .toList();
    }
    return outsiders;
  }

  /** Rises when the inventory, the goals or the settings change. It is local to this replica. */
  public long revision() {
    return revision.get();
  }

  /** As {@link #revision}, but not for a change of the settings alone. */
  public long workRevision() {
    return workRevision.get();
  }

  /** As {@link #revision}, but not for the coming and going of VMs. */
  public long rulesRevision() {
    return revision() - churnRevisions.get();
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
  public Host usable(Host listed) {
    Host host = fleet.cloud().over(listed, fleet.listedOn(listed.name()), fleet.site().limits());
    return host.withMemory(
        Math.max(0, host.memoryBytes() - excessBytes().getOrDefault(host.name(), 0L)));
  }

  /** By host, the memory of strays, and of guests as far as they are larger than listed. */
  public Map<String, Long> excessBytes() {
    return excessBytes.asMap();
  }

  void setExcessBytes(String host, long bytes) {
    excessBytes.put(host, bytes > 0 ? bytes : null);
    revise();
  }

  RuleEdits ruleEdits() {
    return ruleEdits;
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
        && (epochMs < startEpochMs(vm) || (settings().getPaused() && !isSeenSplit(vm.group())));
  }

  /** The same, were its group whole. */
  public boolean holdsWhole(VmState vm, long epochMs) {
    return epochMs < startEpochMs(vm) || settings().getPaused();
  }

  private long startEpochMs(VmState vm) {
    return vm.goal() instanceof Goal goal
        ? controls().termsOf(goal).startEpochMs()
        : settings().getStartEpochMs();
  }

  /**
   * Whether their hosts' present agents have listed members in both halls. Only files put one on a
   * host that was declared off and has had no agent since.
   */
  boolean isSeenSplit(String group) {
    return fleet.isSplit(group)
        && Splits.spansHalls(
            fleet.get(fleet.members(group)).stream()
                .filter(vm ->
                    vm.inPlay() && vm.stillConfirmed() && agent(vm.host().name()).getNonce() != 0));
  }

  void setFiles(SiteIndex next) {
    fleet.setFiles(next);
    List.copyOf(excessBytes.keys()).stream()
        .filter(host -> next.findHost(host) == null)
        .forEach(excessBytes::remove);
    revise();
  }

  void setClock(EvacuationClock clock) {
    changeSettings(clock::writeTo);
  }

  void putAgent(AgentState agent) {
    boolean assumed = assumesMtu();
    agents.put(agent.getHost(), agent);
    if (assumed != assumesMtu()) {
      revise();
    }
    followOff(agent.getHost());
  }

  private void followAgent(@Nullable AgentState old, @Nullable AgentState next) {
    String host = requireNonNull(next != null ? next : old).getHost();
    if (outsidersIn.findHost(host) == null) {
      outsiders = null;
    }
    FleetIndex.list(
        withShutOffVms, host, next != null && next.getStayingCount() + next.getLeftCount() > 0);
    assumingMtu +=
        (next != null && next.getAssumesMtu() ? 1 : 0)
            - (old != null && old.getAssumesMtu() ? 1 : 0);
  }

  private void followOff(String host) {
    boolean isOff = agent(host).getOff();
    if (isOff != controls().off().contains(host)) {
      Set<String> off = new TreeSet<>(controls().off());
      FleetIndex.list(off, host, isOff);
      controls.set(controls().withOff(off));
      revise();
    }
  }

  void changeSettings(Consumer<Settings.Builder> change) {
    Settings.Builder next = settings().toBuilder();
    change.accept(next);
    settings.set(next.build());
    followSettings();
  }

  private void followSettings() {
    Settings now = settings();
    Controls old = controls();
    controls.set(
        new Controls(
            now.getPaused(),
            now.getStartEpochMs(),
            now.getDeadlineEpochMs(),
            new TreeMap<>(now.getBudgetsMap()),
            new TreeSet<>(now.getCordonedList()),
            new TreeSet<>(now.getStagingGroupsList()),
            old.off(),
            now.getStagingAll(),
            now.getAcknowledgedEpochMs(),
            old.drains(),
            old.emptied(),
            old.emptiedLater(),
            old.closed()));
    revision.set(revision() + 1);
  }

  /** Derives the controls again, as far as a logged entry has stored agents or settings. */
  void followStored() {
    agents.changes().forEach(change -> followOff(change.key()));
    if (settings.isChanged()) {
      followSettings();
    }
    followDeadline();
    revise();
  }

  /** After any change of the requests or the files. */
  void followDrains() {
    rankedForMs.set(nightDeadlineEpochMs());
    controls.set(fleet.hostDrains().into(controls(), rankedForMs.get()));
    revise();
  }

  /** Ranks the drains again if the evacuation's deadline has changed, or has ceased to count. */
  void followDeadline() {
    if (rankedForMs.get() != nightDeadlineEpochMs() && !controls().drains().isEmpty()) {
      followDrains();
    }
  }

  private long nightDeadlineEpochMs() {
    return fleet.vmsLeft() > 0 ? settings().getDeadlineEpochMs() : 0;
  }

  /** A VM has come or gone, or takes more room than it was thought to. */
  void reviseForChurn() {
    churnRevisions.set(churnRevisions.get() + 1);
    revise();
  }

  void revise() {
    revision.set(revision() + 1);
    workRevision.set(workRevision() + 1);
  }
}
