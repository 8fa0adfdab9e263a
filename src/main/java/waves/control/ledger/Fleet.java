package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static waves.control.ledger.tables.NotLogged.Reason.INDEX;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.FilesCodec;
import waves.control.ledger.inventory.HallRack;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.EvacuationScopes;
import waves.control.ledger.rows.FleetIndex;
import waves.control.ledger.rows.GroupState;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.Requests;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmState.Absentee;
import waves.control.ledger.rows.VmTable;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.Changes;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowChange;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.AgentState;
import waves.control.proto.Attempt;
import waves.control.proto.DeclaredVm;
import waves.control.proto.DeclaredVm.Source;
import waves.control.proto.Journey;
import waves.control.proto.Membership;
import waves.control.proto.ObservedVm;
import waves.control.proto.RequestedVm;
import waves.control.proto.SplitState;
import waves.control.proto.TableName;
import waves.planner.work.Obstacle;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * The VMs' rows in the three tables, each joined into a {@link VmState}. There is one way to change
 * a row of each table: {@link #declare}, {@link #observe} and {@link #request}. Each derives that
 * VM's state again, and no other's.
 */
public final class Fleet {
  private final FilesCodec filesCodec = new FilesCodec();
  private final Cell<SiteIndex> files;
  private final CloudRows cloud;
  private final Requests requests;
  private final EvacuationScopes scopes;
  private final NamedRequests hostDrains;
  private final Splits splits;
  private final RowTable<String, VmState> byName;
  private final Cell<Long> lastId;

  /** The closed hosts of the target halls, as the VMs' states were last derived with them. */
  private final Cell<List<String>> closedTargets;

  @NotLogged(INDEX)
  private FleetIndex index = new FleetIndex(vm -> get(vm).id());

  @NotLogged(INDEX)
  private VmTable vms = new VmTable();

  /** The VMs' table follows the files' and the cloud's, since its codec and its index read them. */
  Fleet(Tables tables) {
    files = tables.loggedCell(TableName.FILES, SiteIndex.NONE, filesCodec);
    cloud = new CloudRows(tables);
    requests = new Requests(tables);
    scopes = requests.scopes();
    hostDrains = requests.named();
    splits = new Splits(tables, this);
    byName = tables.logged(TableName.VMS, new HashMap<>(), RowCodec.STRING, new VmCodec(this));
    lastId = tables.loggedCell(TableName.LAST_VM_ID, 0L, RowCodec.LONG);
    closedTargets = tables.derivedCell(List.of());
    byName.indexedBy(this::follow);
  }

  FilesCodec filesCodec() {
    return filesCodec;
  }

  /** The latest files. New files make a new one. */
  public SiteIndex files() {
    return files.get();
  }

  public CloudRows cloud() {
    return cloud;
  }

  /** The VM's declared row, without what the cloud lays over it. */
  public Vm ownRow(VmState vm) {
    return ownRow(vm.declared());
  }

  Vm ownRow(DeclaredVm declared) {
    return declared.hasRow()
        ? Inventories.decode(declared.getRow())
        : requireNonNull(files().row(declared.getName()), declared.getName());
  }

  /** The inventory as it was given. */
  public Site site() {
    return files().site();
  }

  public @Nullable Host findHost(String name) {
    return files().findHost(name);
  }

  public Host host(String name) {
    return files().host(name);
  }

  /** The hosts of the hall that is being emptied, by rack. */
  public ListMultimap<String, Host> racksToEmpty() {
    return files().racksToEmpty();
  }

  /** Whether the evacuation or a drain empties all of the hall, so that its racks can be safe. */
  public boolean isToPowerOff(String hall) {
    return hall.equals(files().fromHall()) || hostDrains.wholeHalls().contains(hall);
  }

  /** The racks of all such halls. */
  public List<HallRack> racksToPowerOff() {
    return Sets.union(Set.of(files().fromHall()), hostDrains.wholeHalls()).stream()
        .flatMap(hall -> files().hostsOf(hall).stream())
        .map(HallRack::of)
        .distinct()
        .toList();
  }

  /** Whether a host that the files lack was last in the hall being emptied, or was never listed. */
  public boolean mayStandInHall(AgentState outsider) {
    return outsider.getLastHall().isEmpty() || outsider.getLastHall().equals(files().fromHall());
  }

  /** What a host may spend on compression: nothing, if the inventory lacks it. */
  public double migrationCores(String host) {
    return findHost(host) instanceof Host known ? known.migrationCores() : 0;
  }

  public @Nullable VmState find(String vm) {
    return byName.find(vm);
  }

  public VmState get(String vm) {
    return requireNonNull(find(vm), vm);
  }

  public List<VmState> get(Collection<String> names) {
    return names.stream().map(this::get).toList();
  }

  public Collection<VmState> all() {
    return Collections.unmodifiableCollection(vms);
  }

  /** Every VM as it is now, for any thread. */
  public VmTable copyOfAll() {
    return vms.copy();
  }

  /** The VMs that a host owns, by name, without those that are gone. */
  public Set<String> residents(String host) {
    return Collections.unmodifiableSet(index.residents.getOrDefault(host, Map.of()).keySet());
  }

  /** The declared rows of the same VMs. */
  Collection<Vm> listedOn(String host) {
    return index.residents.getOrDefault(host, Map.of()).values();
  }

  /** The host's memory beyond that of its VMs. */
  long freeBytes(Host host) {
    return host.memoryBytes() - index.usedBytes.getOrDefault(host.name(), 0L);
  }

  /** The VMs that were last on the host, and are not seen to run. */
  List<VmState> absentFrom(String host) {
    return get(index.absent.get(host));
  }

  /** The host's VMs, whether they run or not. */
  public List<VmState> allOn(String host) {
    return Stream.concat(get(residents(host)).stream(), absentFrom(host).stream()).toList();
  }

  /** The VMs with disks that some move might have to take along. */
  public Set<String> withDisks() {
    return Collections.unmodifiableSet(index.withDisks);
  }

  /** The VMs that their rows say cannot move live. */
  public Set<String> declaredCold() {
    return Collections.unmodifiableSet(index.declaredCold);
  }

  /** The VMs that ended with their host, or in or soon after a switchover. */
  public Set<String> lost() {
    return Collections.unmodifiableSet(index.lost);
  }

  /** Changes whenever {@link #shutOff} does. */
  public long shutOffDigest() {
    return index.shutOffDigest;
  }

  /** The VMs that are defined on their hosts, and have no process. */
  public Set<String> shutOff() {
    return Collections.unmodifiableSet(index.shutOff);
  }

  /** Whether the present evacuation is a way back. */
  public boolean isReturning() {
    return index.returning > 0;
  }

  /** Whether it is a way back from several halls, which cannot be swapped with one. */
  public boolean returnsUnswapped() {
    return isReturning() && files().toHalls().size() > 1;
  }

  /** The first hall to which the present evacuation takes its VMs. */
  String evacuationHall() {
    return returnsUnswapped() ? files().fromHall() : files().toHall();
  }

  public List<String> members(String group) {
    return Collections.unmodifiableList(index.members.get(group));
  }

  /**
   * The members that must switch over together if the group goes to that hall. One in a hall that
   * is no part of the evacuation counts only while more than the evacuation takes the group across.
   */
  public List<String> toCross(String group, String hall) {
    List<VmState> members = get(members(group));
    boolean drained = members.stream().anyMatch(vm -> vm.drainsOnly() && !vm.staysInHall());
    return members.stream()
        .filter(vm -> (drained ? vm.present() : vm.inPlay()) && !vm.host().hall().equals(hall))
        .map(VmState::name)
        .toList();
  }

  /**
   * The member whose move back within its hall must end before the VM's group leaves, if any. A
   * group that is split waits for none.
   */
  @Nullable String mateMovingBack(VmState vm) {
    return index.undoing.isEmpty() || isSplit(vm.group())
        ? null
        : Iterables.find(
            members(vm.group()),
            mate -> !mate.equals(vm.name()) && get(mate).movesBackInHall(),
            null);
  }

  /** By VM that would leave its hall now, the {@link #mateMovingBack} for which it waits. */
  public Map<String, String> waitingForMovesBack() {
    Map<String, String> waiting = new TreeMap<>();
    for (VmState vm :
        withMates(get(index.undoing).stream().filter(VmState::movesBackInHall).toList())) {
      if (vm.awaitsMates() && mateMovingBack(vm) instanceof String mate) {
        waiting.put(vm.name(), mate);
      }
    }
    waiting.putAll(waitingForDrainedMates(_ -> true));
    return waiting;
  }

  /**
   * By VM whose group is to move to a target in another hall, such a member that a drain moves
   * within this hall first.
   */
  private Map<String, String> waitingForDrainedMates(Predicate<String> such) {
    Map<String, String> waiting = new TreeMap<>();
    for (VmState vm : get(index.undoing)) {
      drainedMates(vm).filter(such).findFirst().ifPresent(mate -> waiting.put(vm.name(), mate));
    }
    return waiting;
  }

  /** These VMs and the other members of their groups; none may be given twice. */
  List<VmState> withMates(Collection<VmState> some) {
    Stream<VmState> mates =
        some.stream().map(VmState::group).distinct().flatMap(group -> get(members(group)).stream());
    return Stream.concat(some.stream().filter(vm -> vm.group().isEmpty()), mates).toList();
  }

  /** The VMs that run on these hosts, and the other members of their groups. */
  List<VmState> withMatesOn(Collection<String> hosts) {
    return withMates(hosts.stream().flatMap(host -> get(residents(host)).stream()).toList());
  }

  FleetIndex index() {
    return index;
  }

  Requests requests() {
    return requests;
  }

  /** A copy of the hosts that an earlier evacuation has emptied, and that take no guests. */
  public Set<String> keptEmpty() {
    return Set.copyOf(scopes.keptEmpty());
  }

  EvacuationScopes scopes() {
    return scopes;
  }

  /** Whether the evacuation empties the host, or a drain has it out. */
  public boolean isDrained(Host host) {
    return scopes.emptying(host) != 0 || hostDrains().out().contains(host.name());
  }

  public NamedRequests hostDrains() {
    return hostDrains;
  }

  Splits groups() {
    return splits;
  }

  /** The groups that run in both halls. */
  public Collection<SplitState> splits() {
    return splits.open().stream().filter(split -> isSplit(split.getGroup())).toList();
  }

  /** The halls of the other groups that run in several. No request reaches all their members. */
  public Map<String, Set<String>> scattered() {
    return splits.scattered();
  }

  public boolean isSplit(String group) {
    return splits.of(group).isSplit();
  }

  /** Whether moves have left the group split, or would have if its awaited members ran. */
  public boolean isCrossing(String group) {
    return splits.of(group).isCrossing();
  }

  public boolean mayRetreat(String group) {
    return isSplit(group)
        && (isCrossing(group) || splits.isFreeToTurn(group, splits.of(group).split()));
  }

  /** By VM, the unknown member of its group that blocks it. No plan has such a VM. */
  public Map<String, Obstacle> blockedByMates() {
    Map<String, Obstacle> blocked = new TreeMap<>();
    for (VmState vm : withMates(get(index.missing))) {
      if (vm.heldBy() instanceof Absentee mate && mate.unknown()) {
        blocked.put(vm.name(), mate.obstacle());
      }
    }
    return blocked;
  }

  /** These obstacles by VM, and one for each member that waits for a blocked mate to join it. */
  public Map<String, Obstacle> withWaitingMates(Map<String, Obstacle> blocked) {
    Map<String, Obstacle> waiting = new TreeMap<>();
    for (SplitState split : blocked.isEmpty() ? List.<SplitState>of() : splits()) {
      List<String> members = members(split.getGroup());
      String stuck = Iterables.find(members, blocked::containsKey, null);
      if (stuck != null && blocked.get(stuck) instanceof Obstacle own) {
        Obstacle obstacle = behind(stuck, own);
        get(members).stream()
            .filter(VmState::awaitsMates)
            .forEach(vm -> waiting.put(vm.name(), obstacle));
      }
    }
    if (!blocked.isEmpty()) {
      waitingForDrainedMates(blocked::containsKey)
          .forEach((vm, mate) -> waiting.put(vm, behind(mate, requireNonNull(blocked.get(mate)))));
    }
    if (waiting.isEmpty()) {
      return blocked;
    }
    waiting.putAll(blocked);
    return waiting;
  }

  private Stream<String> drainedMates(VmState vm) {
    return vm.goal() == null
            && vm.move().isTargeted()
            && vm.undoing()
            && !vm.move().hall().equals(vm.host().hall())
        ? members(vm.group()).stream().filter(mate -> get(mate).staysInHall())
        : Stream.empty();
  }

  private Obstacle behind(String mate, Obstacle own) {
    return new Obstacle(
        "it waits for %s of group %s, which is blocked: %s"
            .formatted(mate, get(mate).group(), own.reason()),
        own.fix());
  }

  /** Whether an entry of that time would end the wait for a VM. */
  public boolean hasSpentWait(long epochMs) {
    return !index.awaited.isEmpty() && index.awaited.keySet().first() <= epochMs;
  }

  /** The host's VMs for which its resume program has yet to succeed. */
  public List<String> programsOwed(String host) {
    return residents(host).stream().filter(index.owingPrograms::contains).toList();
  }

  /** The VMs that could not be checked after their last move, until the operator accepts that. */
  public List<String> unchecked() {
    return List.copyOf(index.unchecked);
  }

  List<VmState> checkedOn(String network) {
    return get(index.checkedOn.get(network));
  }

  /** The VMs that failed the check after their last move, by name. */
  List<VmState> unwell() {
    return get(index.unwell);
  }

  /** The VMs for which the resume program last failed, by name. */
  public List<VmState> programsFailed() {
    return get(index.owingPrograms).stream()
        .filter(vm -> !vm.observed().getProgramFailure().isEmpty())
        .toList();
  }

  /** Whether any VM has a move ahead of it, for the evacuation or for a host drain. */
  public boolean hasWork() {
    return index.vmsLeft + index.drainedOnly > 0;
  }

  /** Those of the evacuation. */
  public int vmsLeft() {
    return index.vmsLeft;
  }

  public long bytesLeft() {
    return index.bytesLeft;
  }

  /** Whether the VM has a move ahead of it, now or once its group has turned back. */
  public boolean isToMove(String vm) {
    return find(vm) instanceof VmState known
        && (known.due()
            || known.goal() != null
            || known.awaitsMates()
            || drainedMates(known).findAny().isPresent());
  }

  long lastId() {
    return lastId.get();
  }

  /** The caller then declares again each VM whose row or host these files change. */
  void setFiles(SiteIndex next) {
    files.set(next);
  }

  /** Adds a VM, or gives it another row. Then have {@link Splits} review its groups. */
  public void declare(Vm row, Source source) {
    if (find(row.name()) instanceof VmState old) {
      declare(old.id(), row, source, old.observed(), old.request());
    } else {
      setLastId(lastId() + 1);
      declare(
          lastId(), row, source, ObservedVm.getDefaultInstance(), RequestedVm.getDefaultInstance());
    }
  }

  /** The same, with its rows in the other two tables. A new VM must have the highest id. */
  void declare(long id, Vm row, Source source, ObservedVm observed, RequestedVm request) {
    var declared = DeclaredVm.newBuilder().setId(id).setName(row.name()).setSource(source);
    if (source != Source.FILES) {
      declared.setRow(Inventories.encode(row));
    }
    replace(derive(declared.build(), cloud.over(row), observed, request));
  }

  void setLastId(long id) {
    lastId.set(id);
  }

  /** After a change of owner or presence, have {@link Splits} review the VM's group. */
  public void observe(String vm, Consumer<ObservedVm.Builder> change) {
    VmState old = get(vm);
    ObservedVm.Builder row = old.observed().toBuilder().setId(old.id());
    change.accept(row);
    replace(derive(old.declared(), old.listed(), row.build(), old.request()));
  }

  void changeJourney(String vm, Consumer<Journey.Builder> change) {
    observe(vm, row -> change.accept(row.getJourneyBuilder()));
  }

  /**
   * Changes the journey for the evacuation, for the host drains, or both, as the attempt serves.
   */
  void changeJourney(Attempt attempt, Consumer<Journey.Builder> change) {
    observe(
        attempt.getVm(),
        row -> {
          if (!attempt.getDrainsOnly()) {
            change.accept(row.getJourneyBuilder());
          }
          Journeys.change(row, attempt, change);
        });
  }

  void request(String vm, Consumer<RequestedVm.Builder> change) {
    VmState old = get(vm);
    RequestedVm.Builder row = old.request().toBuilder().setId(old.id());
    change.accept(row);
    replace(derive(old.declared(), old.listed(), old.observed(), row.build()));
  }

  void assign(String vm, Consumer<Membership.Builder> change) {
    request(vm, row -> change.accept(row.getEvacuationBuilder()));
  }

  /** Derives the VM's state again, after a change of its group's state or of the drains. */
  VmState refresh(VmState vm) {
    VmState next = derive(vm.declared(), vm.listed(), vm.observed(), vm.request());
    if (!next.equals(vm)) {
      replace(next);
    }
    return next;
  }

  /** The hosts of the evacuation's target halls that take no guests until a command opens them. */
  List<String> closedTargets() {
    return closedTargets.get();
  }

  /** Says whether the {@link #closedTargets} have changed, which concerns every VM. */
  boolean followClosedTargets() {
    List<String> closed = scopes.closedIn(files().toHalls(), files());
    boolean changed = !closed.equals(closedTargets());
    if (changed) {
      closedTargets.set(closed);
    }
    return changed;
  }

  /** After a change of the hosts that the evacuation empties, which other moves keep off. */
  void followScopes() {
    if (followClosedTargets()) {
      copyOfAll().forEach(this::refresh);
    }
    get(index.askedBack).forEach(this::refresh);
    splits.open().forEach(split -> get(members(split.getGroup())).forEach(this::refresh));
    get(index.undoing).forEach(this::refresh);
    refreshOn(hostDrains.out());
  }

  /**
   * Before the evacuation may cease to empty some hosts. Those that are empty stay closed to other
   * moves.
   */
  void keepEmptied() {
    // A return names no hosts, and any rack that it leaves empty is called safe.
    Stream<Host> hosts =
        isReturning() && !returnsUnswapped()
            ? racksToEmpty().values().stream()
            : scopes.emptiedAfter(0, files()).stream().map(this::host).filter(scopes::isEvacuating);
    scopes.keepEmpty(hosts.map(Host::name).filter(this::mayBeEmpty).toList());
  }

  /**
   * The same for all the hall that is being emptied, when no command is behind a move into it. A
   * host whose guests have all turned up may have been called safe before they did, so it closes
   * too.
   */
  void keepHallShut() {
    scopes.keepEmpty(
        racksToEmpty().values().stream()
            .map(Host::name)
            .filter(host ->
                get(residents(host)).stream()
                    .allMatch(vm -> vm.observed().getPresumed() || vm.journey().getTurnedUp()))
            .toList());
    followScopes();
  }

  /** Old files can list a VM that has ended on a host that was called safe, and may now be off. */
  private boolean mayBeEmpty(String host) {
    return residents(host).stream().allMatch(vm -> get(vm).observed().getPresumed());
  }

  /** Only for a command that names these hosts or their hall, or that swaps the halls. */
  void reopen(Predicate<String> hosts) {
    if (scopes.reopen(hosts)) {
      followScopes();
    }
  }

  /** Holds the evacuation's moves out of the hall for this reason, or with none lets them go on. */
  void pauseEvacuation(String why) {
    scopes.paused.set(why);
    copyOfAll().stream().filter(VmState::due).forEach(this::refresh);
  }

  /** Why the evacuation alone is paused, or nothing. */
  public String evacuationPaused() {
    return scopes.paused.get();
  }

  /** After a change of the drains that have these hosts out. */
  void refreshOn(Collection<String> hosts) {
    List<VmState> affected = withMatesOn(hosts);
    affected.stream().map(VmState::group).distinct().forEach(splits::followRequests);
    affected.forEach(vm -> refresh(get(vm.name())));
    splits.open().forEach(split -> get(members(split.getGroup())).forEach(this::refresh));
  }

  /** Says whether that may have changed a goal. */
  boolean setBeforeStart(boolean isBefore) {
    boolean before = isBefore && !hostDrains.out().isEmpty();
    boolean closes = scopes.isOpenUntilStart() && (!isBefore || !hostDrains.needsOpenHall(files()));
    if (closes) {
      scopes.setOpenUntilStart(0);
      followScopes();
    }
    if (hostDrains.beforeStart.get() == before) {
      return closes;
    }
    hostDrains.beforeStart.set(before);
    refreshOn(hostDrains.out());
    return true;
  }

  VmState derive(DeclaredVm declared, Vm listed, ObservedVm observed, RequestedVm request) {
    GroupState group = splits.of(listed.affinityGroup());
    return VmStates.derive(declared, listed, observed, request, this, group);
  }

  VmState bare(DeclaredVm declared, ObservedVm observed, RequestedVm request) {
    return VmStates.bare(declared, cloud.over(ownRow(declared)), observed, request, files());
  }

  /** The VMs whose rows or states the entry at hand has changed. */
  List<RowChange<String, VmState>> changes() {
    return byName.changes();
  }

  void replace(VmState next) {
    splits.noteChanged(byName.put(next.name(), next));
    splits.noteChanged(next);
  }

  /** Takes these VMs out of all three tables. Then have {@link Splits} review their groups. */
  public void remove(List<VmState> leaving) {
    leaving.forEach(vm -> splits.noteChanged(requireNonNull(byName.remove(vm.name()))));
  }

  /** See {@link Ledger#prepareCopy}. Returns the changes that the added step does not make. */
  Changes prepareCopy(Changes changes, Fleet other, List<Runnable> steps) {
    if (!changes.rewrite(byName)) {
      return changes;
    }
    Map<String, VmState> rows = new HashMap<>(byName.asMap());
    var indexed = new FleetIndex(vm -> requireNonNull(rows.get(vm)).id());
    vms.forEach(vm -> indexed.follow(null, vm, files().fromHall()));
    VmTable table = vms.copy();
    steps.add(requests.copyMembersFor(other.requests));
    steps.add(() -> {
      other.byName.adopt(rows);
      other.index = indexed;
      other.vms = table;
    });
    return changes.without(byName);
  }

  private void follow(@Nullable VmState old, @Nullable VmState next) {
    if (old != null && next != null && old.id() != next.id()) {
      // One entry has forgotten a VM, and given its name to another.
      follow(old, null);
      follow(null, next);
      return;
    } else if (next == null) {
      vms.delete(requireNonNull(old));
    } else if (old == null) {
      vms.insert(next);
    } else {
      vms.replace(next);
    }
    index.follow(old, next, files().fromHall());
    requests.followMembers(requestOf(old), requestOf(next));
  }

  private static RequestedVm requestOf(@Nullable VmState vm) {
    return vm == null ? RequestedVm.getDefaultInstance() : vm.request();
  }
}
