package waves.released.format3;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Inventory;
import waves.released.format3.proto.SplitState;
import waves.released.format3.proto.VmState;
import waves.released.site.Host;
import waves.released.site.Site;
import waves.released.site.Vm;
import waves.released.site.VmRules;

/** One inventory, with each VM's owner and request, and the declared groups that are split. */
final class Fleet {

  /** A declared group, and how many of its members each of the evacuation's halls holds. */
  private static final class Group {
    final List<String> members = new ArrayList<>();
    int inFromHall;
    int inToHall;
  }

  private final Inventory inventory;
  private Site site;
  private final Map<String, Host> hosts = new HashMap<>();
  private final List<Tracked> vms = new ArrayList<>();
  private final Map<String, Integer> places = new HashMap<>();

  /** By host and name, as the inventory lists them. */
  private final Map<String, Map<String, Vm>> residents = new HashMap<>();

  /** By host, the members of declared groups that last left it. */
  private final SetMultimap<String, String> leavers = HashMultimap.create();

  private final ListMultimap<String, String> spreadGroups = ArrayListMultimap.create();
  private final Map<String, Group> groups = new HashMap<>();
  private final Set<String> spanningHalls = new HashSet<>();
  private final SortedMap<String, SplitState> splits = new TreeMap<>();
  private final SortedMap<String, SplitState> suspended = new TreeMap<>();
  private final Set<String> missing = new TreeSet<>();
  private final Set<String> owingPrograms = new TreeSet<>();
  private final Set<String> returning = new TreeSet<>();
  private final Set<String> calledOff = new TreeSet<>();
  private @Nullable ListMultimap<String, Host> racksToEmpty;
  private int vmsLeft;

  /** A fleet with no VMs yet. */
  Fleet(Inventory inventory) {
    this.inventory = inventory;
    site = Inventories.decode(inventory);
    site.hosts().forEach(host -> hosts.put(host.name(), host));
  }

  /** A fleet with each VM where the inventory has it, and no requests. */
  static Fleet asListed(Inventory inventory) {
    var fleet = new Fleet(inventory);
    for (Vm vm : fleet.site.vms()) {
      fleet.add(vm, stateAsListed(vm));
    }
    return fleet;
  }

  static VmState stateAsListed(Vm vm) {
    return VmState.newBuilder().setVm(vm.name()).setHost(vm.host()).setHome(vm.host()).build();
  }

  Inventory inventory() {
    return inventory;
  }

  /** The inventory as it was given. */
  public Site site() {
    return site;
  }

  public @Nullable Host findHost(String name) {
    return hosts.get(name);
  }

  public Host host(String name) {
    return requireNonNull(hosts.get(name), name);
  }

  /** Whether the host is in the hall that is being emptied. */
  boolean isBeingEmptied(String host) {
    return findHost(host) instanceof Host known && known.hall().equals(inventory.getFromHall());
  }

  /** The hosts of the hall that is being emptied, by rack. */
  public ListMultimap<String, Host> racksToEmpty() {
    if (racksToEmpty == null) {
      racksToEmpty =
          Multimaps.index(
              Iterables.filter(site.hosts(), host -> host.hall().equals(inventory.getFromHall())),
              Host::rack);
    }
    return racksToEmpty;
  }

  public @Nullable Tracked find(String vm) {
    Integer place = places.get(vm);
    return place == null ? null : vms.get(place);
  }

  /** As {@link #find}, and quicker if the VM is at this place in {@link #all}. */
  @Nullable Tracked find(String vm, int likelyPlace) {
    Tracked there = likelyPlace < vms.size() ? vms.get(likelyPlace) : null;
    return there != null && there.name().equals(vm) ? there : find(vm);
  }

  public Tracked get(String vm) {
    return requireNonNull(find(vm), vm);
  }

  public Collection<Tracked> all() {
    return Collections.unmodifiableCollection(vms);
  }

  /** Every VM as it is now. */
  public List<Tracked> copyOfAll() {
    return new ArrayList<>(vms);
  }

  /** The VMs that a host owns, by name, without those that are gone. */
  public Set<String> residents(String host) {
    return Collections.unmodifiableSet(residents.getOrDefault(host, Map.of()).keySet());
  }

  /** The same VMs, for their sizes and groups. Their hosts and limits are the inventory's. */
  Collection<Vm> listedOn(String host) {
    return residents.getOrDefault(host, Map.of()).values();
  }

  public List<String> members(String group) {
    Group known = groups.get(group);
    return known == null ? List.of() : Collections.unmodifiableList(known.members);
  }

  /** The VMs of a spread group, gone ones too. */
  List<String> spreadMembers(String group) {
    return Collections.unmodifiableList(spreadGroups.get(group));
  }

  public Collection<SplitState> splits() {
    return Collections.unmodifiableCollection(splits.values());
  }

  /** The splits that would go on if their {@link #awaitReturn awaited} members ran. */
  Collection<SplitState> suspendedSplits() {
    return Collections.unmodifiableCollection(suspended.values());
  }

  /** When the split reaches its limit. */
  long endsEpochMs(SplitState split) {
    return split.getSinceEpochMs() + Math.round(1e3 * site.limits().maxSplitS());
  }

  /** The splits, suspended ones too. */
  List<SplitState> openSplits() {
    return Stream.concat(splits.values().stream(), suspended.values().stream()).toList();
  }

  private @Nullable SplitState openSplit(String group) {
    return splits.getOrDefault(group, suspended.get(group));
  }

  /** Gives up the members whose time is up, and says whether that ended a suspended split. */
  boolean endSuspensions(long epochMs) {
    splits.replaceAll((_, split) ->
        split.getAwaitedCount() > 0 && endsEpochMs(split) <= epochMs
            ? split.toBuilder().clearAwaited().build()
            : split);
    return suspended
        .values()
        .removeIf(split -> endsEpochMs(split) <= epochMs || !wouldSpanHalls(split.getGroup()));
  }

  /**
   * Call it before a VM goes. It may only be rebooting, so a group that is crossing counts it where
   * it last ran, for the rest of {@code max_split_s}.
   */
  void awaitReturn(String vm) {
    Tracked member = get(vm);
    if (inPlay(member) && isCrossing(member.group())) {
      (isSplit(member.group()) ? splits : suspended)
          .computeIfPresent(member.group(), (_, split) -> split.toBuilder().addAwaited(vm).build());
    }
  }

  /**
   * Whether its group must reckon with it: it runs in one of the two halls, or is awaited there.
   */
  boolean takesPart(Tracked vm) {
    return isInEitherHall(vm)
        && (vm.present()
            || (openSplit(vm.group()) instanceof SplitState split
                && split.getAwaitedList().contains(vm.name())));
  }

  private Stream<Tracked> takingPart(String group) {
    return members(group).stream().map(this::get).filter(this::takesPart);
  }

  private boolean wouldSpanHalls(String group) {
    return takingPart(group).map(vm -> vm.host().hall()).distinct().count() > 1;
  }

  void suspend(SplitState split) {
    suspended.put(split.getGroup(), split.toBuilder().clearRetreating().build());
  }

  public boolean isSplit(String group) {
    return splits.containsKey(group);
  }

  /** Whether moves have left the group split, or would have if its awaited members ran. */
  public boolean isCrossing(String group) {
    return openSplit(group) != null && takingPart(group).anyMatch(Tracked::hasLeftAHost);
  }

  /** The VMs with a move ahead that a cancel has named. */
  List<Tracked> calledOff() {
    return calledOff.isEmpty() ? List.of() : calledOff.stream().map(this::get).toList();
  }

  /** The VMs that have left this host while their group is split. It keeps their room. */
  Stream<Tracked> awayFrom(String host) {
    return leavers.get(host).stream().map(this::get).filter(vm -> takesPart(vm) && isAway(vm));
  }

  /** Whether its group has been split ever since it crossed, and so has kept the host it left. */
  boolean crossedInThisSplit(Tracked vm) {
    return isAway(vm)
        && openSplit(vm.group()) instanceof SplitState split
        && vm.state().getSwitchedEpochMs() >= split.getSinceEpochMs();
  }

  /** Whether it has crossed, and the rest of its group has not. */
  boolean isAway(Tracked vm) {
    SplitState split = openSplit(vm.group());
    return split != null && !split.getFromHall().equals(vm.host().hall());
  }

  /**
   * By host, a split group that needs it to turn back. A group that was found split has no such
   * hosts.
   */
  Map<String, String> waysBack() {
    Map<String, String> groupByHost = new TreeMap<>();
    for (SplitState split : openSplits()) {
      String group = split.getGroup();
      List<String> way =
          takingPart(group)
              .filter(vm -> vm.present() || !isAway(vm) || vm.hasLeftAHost())
              .map(vm -> isAway(vm) ? vm.state().getLeftHost() : vm.host().name())
              .toList();
      if (!way.contains("")) {
        way.forEach(host -> groupByHost.put(host, group));
      }
    }
    return groupByHost;
  }

  /** The VMs that are {@link Tracked#missing}. */
  List<Tracked> missing() {
    return missing.stream().map(this::get).toList();
  }

  /** The VMs outside the hall that is being emptied which were asked to be in it, gone or not. */
  Set<String> returning() {
    return Collections.unmodifiableSet(returning);
  }

  /** The host's VMs for which its resume program has yet to succeed. */
  public List<String> programsOwed(String host) {
    return residents(host).stream().filter(owingPrograms::contains).toList();
  }

  public int vmsLeft() {
    return vmsLeft;
  }

  /** Where the VM has to go now: where it was asked to be, unless its group is moving back. */
  public @Nullable Goal goal(Tracked tracked) {
    return goal(tracked, splits);
  }

  /** Whether the VM has a move ahead of it, now or once its group has turned back. */
  public boolean isToMove(String vm) {
    Tracked known = find(vm);
    return known != null && (known.due() || goal(known) != null);
  }

  private @Nullable Goal goal(Tracked tracked, Map<String, SplitState> splits) {
    if (!tracked.requested()) {
      return null;
    }
    VmState state = tracked.state();
    SplitState split = splits.get(tracked.group());
    boolean retreating = split != null && split.getRetreating();
    String hall = split != null && retreating ? split.getFromHall() : state.getGoalHall();
    if (hall.equals(tracked.host().hall())) {
      return null;
    }
    boolean returning = state.hasOriginalHost() && hall.equals(inventory.getToHall());
    String home = returning ? state.getOriginalHost() : state.getHome();
    return new Goal(hall, retreating ? tracked.cameFrom() : home, state.getPriority());
  }

  /** Whether the VM is in one of the evacuation's two halls. */
  public boolean inPlay(Tracked tracked) {
    return tracked.present() && isInEitherHall(tracked);
  }

  private boolean isInEitherHall(Tracked tracked) {
    String hall = tracked.host().hall();
    return hall.equals(inventory.getFromHall()) || hall.equals(inventory.getToHall());
  }

  void add(Vm listed, VmState state) {
    if (!listed.spreadGroup().isEmpty()) {
      spreadGroups.put(listed.spreadGroup(), listed.name());
    }
    if (!listed.affinityGroup().isEmpty()) {
      groups.computeIfAbsent(listed.affinityGroup(), _ -> new Group()).members.add(listed.name());
    }
    Tracked tracked = Tracked.of(listed, owner(state), state);
    places.put(tracked.name(), vms.size());
    vms.add(tracked);
    count(tracked, 1);
    house(tracked);
  }

  /** A VM that is gone may outlast its host, of which only the name is then known. */
  private Host owner(VmState state) {
    return state.getGone() && !hosts.containsKey(state.getHost())
        ? new Host(state.getHost(), "", "", 0, 0, 0)
        : host(state.getHost());
  }

  /** Changes a VM's state. After a change of owner, call {@link #review} for its group. */
  void update(String vm, Consumer<VmState.Builder> change) {
    int place = requireNonNull(places.get(vm), vm);
    VmState.Builder state = vms.get(place).state().toBuilder();
    change.accept(state);
    put(place, state.build());
  }

  /** Replaces the state of the VM at this place in {@link #all}. */
  void put(int place, VmState state) {
    Tracked old = vms.get(place);
    boolean stays = old.host().name().equals(state.getHost());
    replace(place, Tracked.of(old.listed(), stays ? old.host() : owner(state), state));
  }

  /** Gives other rules to a VM that is in no inventory. Its groups must stay as they are. */
  void setRules(String vm, VmRules rules) {
    Tracked old = get(vm);
    Vm listed = old.listed().withRules(rules);
    VmState state = old.state().toBuilder().setFound(Inventories.encode(listed)).build();
    replace(requireNonNull(places.get(vm), vm), Tracked.of(listed, old.host(), state));
    house(get(vm));
  }

  private void replace(int place, Tracked next) {
    Tracked old = vms.set(place, next);
    count(old, -1);
    count(next, 1);
    if (old.present() != next.present() || !old.host().name().equals(next.host().name())) {
      neighbours(old).remove(old.name());
      house(next);
    }
  }

  private Map<String, Vm> neighbours(Tracked tracked) {
    return residents.computeIfAbsent(tracked.host().name(), _ -> new TreeMap<>());
  }

  private void house(Tracked tracked) {
    if (tracked.present()) {
      neighbours(tracked).put(tracked.name(), tracked.listed());
    }
  }

  private static void list(Set<String> names, Tracked tracked, int sign) {
    if (sign > 0) {
      names.add(tracked.name());
    } else {
      names.remove(tracked.name());
    }
  }

  private void count(Tracked tracked, int sign) {
    if (tracked.present() && tracked.state().getProgramOwed()) {
      list(owingPrograms, tracked, sign);
    }
    if (tracked.missing()) {
      list(missing, tracked, sign);
    }
    if (tracked.state().getCalledOff() && tracked.pending()) {
      list(calledOff, tracked, sign);
    }
    String hall = inventory.getFromHall();
    if (Inbound.isAskedInto(tracked, hall) && tracked.pending()) {
      list(returning, tracked, sign);
    }
    if (tracked.due()) {
      vmsLeft += sign;
    }
    Group group = groups.get(tracked.group());
    if (group == null) {
      return;
    }
    list(leavers.get(tracked.state().getLeftHost()), tracked, sign);
    if (!inPlay(tracked)) {
      return;
    }
    if (tracked.host().hall().equals(inventory.getFromHall())) {
      group.inFromHall += sign;
    } else {
      group.inToHall += sign;
    }
    if (group.inFromHall > 0 && group.inToHall > 0) {
      spanningHalls.add(tracked.group());
    } else {
      spanningHalls.remove(tracked.group());
    }
  }

  /**
   * Notes whether a group is split now, and returns whether that ended a retreat.
   *
   * @param fromHall the hall that it is leaving, should this be the start of a split
   */
  boolean review(String group, String fromHall, long epochMs) {
    SplitState open = openSplit(group);
    boolean goesOn = open != null && (spanningHalls.contains(group) || wouldSpanHalls(group));
    splits.remove(group);
    suspended.remove(group);
    if (open == null) {
      if (spanningHalls.contains(group)) {
        putSplit(
            SplitState.newBuilder()
                .setGroup(group)
                .setSinceEpochMs(epochMs)
                .setFromHall(fromHall)
                .build());
      }
      return false;
    }
    List<String> awaited =
        open.getAwaitedList().stream()
            .filter(vm -> find(vm) instanceof Tracked known && !known.present())
            .toList();
    SplitState now = open.toBuilder().clearAwaited().addAllAwaited(awaited).build();
    if (spanningHalls.contains(group)) {
      putSplit(now);
      return false;
    } else if (goesOn) {
      suspend(now);
    }
    return open.getRetreating();
  }

  /**
   * The same after a change that was no move. If that splits the group, its members lose their way
   * back to the hosts that they left, which may have been called safe since. A suspended split has
   * kept those, and goes on.
   */
  void reviewFound(String group, long epochMs) {
    if (spanningHalls.contains(group) && openSplit(group) == null) {
      members(group).forEach(vm -> update(vm, VmState.Builder::clearLeftHost));
    }
    review(group, inventory.getFromHall(), epochMs);
  }

  void reviewAll(long epochMs) {
    openSplits().forEach(split -> reviewFound(split.getGroup(), epochMs));
    List.copyOf(spanningHalls).forEach(group -> reviewFound(group, epochMs));
  }

  void putSplit(SplitState split) {
    splits.put(split.getGroup(), split);
  }

  boolean isRetreating(String group) {
    return splits.get(group) instanceof SplitState split && split.getRetreating();
  }

  /**
   * Notes the hall that a split group is now to leave, which a later request may have changed.
   * Returns false if it is on its way nowhere.
   */
  boolean faceItsGoal(String group) {
    SplitState split = splits.get(group);
    Optional<Tracked> due =
        members(group).stream().map(this::get).filter(vm -> vm.due() && inPlay(vm)).findFirst();
    if (split == null || due.isEmpty()) {
      return false;
    }
    putSplit(split.toBuilder().setFromHall(due.get().host().hall()).build());
    return true;
  }

  void setRetreating(String group, boolean retreating) {
    splits.computeIfPresent(
        group, (_, split) -> split.toBuilder().setRetreating(retreating).build());
  }
}
