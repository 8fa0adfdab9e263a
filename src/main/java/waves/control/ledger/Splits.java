package waves.control.ledger;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static waves.control.ledger.tables.NotLogged.Reason.LOCAL;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.CancelledDrains;
import waves.control.ledger.rows.GroupState;
import waves.control.ledger.rows.NamedRequests.Claim;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmState.Absentee;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowChange;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.Journey;
import waves.control.proto.SplitState;
import waves.control.proto.TableName;
import waves.site.VmRules;

/**
 * Each declared group's state. Only the record of a split is logged, since its start and its
 * direction cannot be told from where the members are.
 */
final class Splits {
  private final Fleet fleet;

  private final RowTable<String, SplitState> records;

  /** Without the groups that are {@link GroupState#WHOLE}. */
  private final RowTable<String, GroupState> states;

  /** The groups in which a move back within the hall may have begun or ended. */
  @NotLogged(LOCAL)
  private final NavigableSet<String> outdated = new TreeSet<>();

  @NotLogged(LOCAL)
  private boolean goalsChanged;

  Splits(Tables tables, Fleet fleet) {
    this.fleet = fleet;
    records =
        tables.logged(
            TableName.SPLITS, new TreeMap<>(), RowCodec.STRING, RowCodec.of(SplitState.parser()));
    states = tables.derived(new TreeMap<>());
  }

  GroupState of(String group) {
    return states.asMap().getOrDefault(group, GroupState.WHOLE);
  }

  /** The groups that are split, or would be if their awaited members ran. */
  List<SplitState> open() {
    return List.copyOf(records.values());
  }

  Map<String, Set<String>> scattered() {
    return Maps.transformValues(
        Maps.filterValues(states.asMap(), state -> !state.halls().isEmpty() && !state.isSplit()),
        GroupState::halls);
  }

  /** When the split reaches its limit. */
  long endsEpochMs(SplitState split) {
    return split.getSinceEpochMs() + Math.round(1e3 * fleet.site().limits().maxSplitS());
  }

  /** Whether a split must reckon with it: it runs in one of the two halls, or is awaited there. */
  static boolean takesPart(VmState vm) {
    return vm.inEitherHall() && (vm.present() || vm.awaited());
  }

  private Stream<VmState> takingPart(String group) {
    return takingPart(group, of(group).split());
  }

  private Stream<VmState> takingPart(String group, @Nullable SplitState split) {
    return fleet.get(fleet.members(group)).stream()
        .filter(
            vm -> (vm.present() || vm.awaited()) && counts(vm.host().hall(), fleet.files(), split));
  }

  /** Whether members in this hall count. No request reaches those elsewhere. */
  static boolean counts(String hall, SiteIndex files, @Nullable SplitState split) {
    return files.isEitherHall(hall)
        || (split != null && split.getFurtherHallsList().contains(hall))
        || (split != null
            && !split.getToHall().isEmpty()
            && List.of(split.getFromHall(), split.getToHall()).contains(hall));
  }

  /** Whether it has crossed, and the rest of its group has not. */
  boolean isAway(VmState vm) {
    return of(vm.group()).split() instanceof SplitState split
        && !split.getFromHall().equals(vm.host().hall());
  }

  /** The VMs that have left this host while their group is split. It keeps their room. */
  Stream<VmState> awayFrom(String host) {
    return fleet.get(fleet.index().leavers.get(host)).stream()
        .filter(vm -> takesPart(vm) && isAway(vm));
  }

  /** Whether its group has been split ever since it crossed, and so has kept the host it left. */
  boolean crossedInThisSplit(VmState vm) {
    return isAway(vm)
        && of(vm.group()).split() instanceof SplitState split
        && vm.switchedEpochMs() >= split.getSinceEpochMs();
  }

  /**
   * By host, a split group that needs it to turn back. A group that was found split has no such
   * hosts.
   */
  Map<String, String> waysBack() {
    Map<String, String> groupByHost = new TreeMap<>();
    for (SplitState split : open()) {
      String group = split.getGroup();
      List<String> way =
          takingPart(group)
              .filter(vm -> vm.present() || !isAway(vm) || vm.hasLeftAHost())
              .map(vm -> isAway(vm) ? vm.leftHost() : vm.host().name())
              .toList();
      if (!way.contains("")) {
        way.forEach(host -> groupByHost.put(host, group));
      }
    }
    return groupByHost;
  }

  /**
   * Follows a move of the group's members.
   *
   * @param fromHall the hall that it is leaving, should this be the start of a split
   * @param toHall where it is going if that is for a host drain alone, or else empty
   */
  void reviewMoved(String group, String fromHall, String toHall, long epochMs) {
    SplitState split = of(group).split();
    SplitState begun = fromAHallBehind(begun(group, fromHall, toHall, epochMs));
    if (split != null
        && !toHall.isEmpty()
        && (split.getToHall().isEmpty() || !of(group).isCrossing())) {
      SplitState.Builder next = begun.toBuilder().setSinceEpochMs(split.getSinceEpochMs());
      if (split.hasFollowing() && toHall.equals(split.getToHall())) {
        next.setFollowing(split.getFollowing());
      }
      split = next.build();
    } else if (split != null && isMerelyFound(split)) {
      split = split.toBuilder().clearToHall().clearFollowing().build();
    } else if (split != null) {
      split = fromAHallBehind(split);
    }
    update(group, split != null || !runsInBothHalls(group, begun) ? split : begun);
  }

  /** A group that a drain draws from several halls is leaving one that it is still in. */
  private SplitState fromAHallBehind(SplitState split) {
    if (split.getToHall().isEmpty()) {
      return split;
    }
    List<String> behind =
        fleet.get(fleet.members(split.getGroup())).stream()
            .filter(VmState::present)
            .map(vm -> vm.host().hall())
            .filter(hall -> !hall.equals(split.getToHall()))
            .toList();
    return behind.isEmpty() || behind.contains(split.getFromHall())
        ? split
        : split.toBuilder().setFromHall(behind.getFirst()).build();
  }

  /**
   * Has a group's members in further halls count, if they are to follow the rest to these halls.
   * Says whether that has changed anything.
   */
  boolean reach(String group, List<String> targets, long epochMs) {
    GroupState state = of(group);
    SplitState split = state.split();
    if (state.halls().isEmpty() || (split != null && !split.getToHall().isEmpty())) {
      return false;
    }
    List<String> before = split == null ? List.of() : split.getFurtherHallsList();
    Set<String> halls = new TreeSet<>(new FurtherHalls(fleet).following(group, targets));
    if (state.isCrossing()) {
      halls.addAll(before);
    }
    if (List.copyOf(halls).equals(before)) {
      return false;
    } else if (split == null) {
      closeWayBack(group);
      split = begun(group, fleet.files().fromHall(), "", epochMs);
    }
    update(group, split.toBuilder().clearFurtherHalls().addAllFurtherHalls(halls).build());
    return true;
  }

  private static SplitState begun(String group, String fromHall, String toHall, long epochMs) {
    return SplitState.newBuilder()
        .setGroup(group)
        .setSinceEpochMs(epochMs)
        .setFromHall(fromHall)
        .setToHall(toHall)
        .build();
  }

  /**
   * Whether nobody is left in the hall to which a drain had begun to take it, as after a revert.
   */
  private boolean isMerelyFound(SplitState split) {
    return !of(split.getGroup()).isCrossing()
        && takingPart(split.getGroup(), split)
            .noneMatch(vm -> vm.host().hall().equals(split.getToHall()))
        && runsInBothHalls(split.getGroup(), null);
  }

  /**
   * Follows any other change of its members. If that splits the group, they lose their way back to
   * the hosts that they left, which may have been called safe since.
   */
  void review(String group, long epochMs) {
    if (of(group).split() == null && runsInBothHalls(group, null)) {
      closeWayBack(group);
    }
    reviewMoved(group, fleet.files().fromHall(), "", epochMs);
  }

  /** Has the members that are behind follow those which a drain has taken to {@code toHall}. */
  void follow(String group, String fromHall, String toHall, long windowsFromEpochMs, long epochMs) {
    closeWayBack(group);
    followRequests(group);
    reviewMoved(group, fromHall, toHall, epochMs);
    if (of(group).split() instanceof SplitState split) {
      SplitState.Builder next = split.toBuilder();
      next.getFollowingBuilder()
          .setAfterRequest(fleet.requests().lastId())
          .setWindowsFromEpochMs(windowsFromEpochMs);
      update(group, next.build());
    }
  }

  boolean isFollowing(String group) {
    return of(group).split() instanceof SplitState split && split.hasFollowing();
  }

  void stopFollowing(String group) {
    if (of(group).split() instanceof SplitState split && split.hasFollowing()) {
      update(group, split.toBuilder().clearFollowing().build());
    }
  }

  void closeWayBack(String group) {
    fleet.get(fleet.members(group)).stream()
        .filter(vm -> !vm.leftHost().isEmpty())
        .forEach(vm -> fleet.changeJourney(vm.name(), Journey.Builder::clearLeftHost));
  }

  /** The hall to which a split group would turn back, or null if it may not or is on no way. */
  @Nullable String hallToTurnTo(String group) {
    Optional<VmState> due =
        takingPart(group)
            .filter(of(group).drainedTo() == null ? VmState::due : vm -> vm.goal() != null)
            .filter(vm -> !vm.staysInHall())
            .findFirst();
    if (!fleet.mayRetreat(group)
        || due.isEmpty()
        || (due.get().drainsOnly() && of(group).retreatsTo() != null)) {
      return null;
    }
    // A later request may have changed the hall that it is to leave.
    return due.get().host().hall();
  }

  void retreat(String group) {
    SplitState.Builder split = requireNonNull(of(group).split()).toBuilder();
    update(
        group, split.setFromHall(requireNonNull(hallToTurnTo(group))).setRetreating(true).build());
  }

  /** Sends a group that a drain has split on or back, whichever leads to that hall. */
  void turnTo(String group, String hall) {
    if (of(group).drainedTo() != null && of(group).split() instanceof SplitState split) {
      SplitState.Builder next = split.toBuilder();
      if (of(group).isBehindIn(hall)) {
        next.setFromHall(hall);
      }
      update(group, next.setRetreating(hall.equals(next.getFromHall())).build());
    }
  }

  void endRetreat(String group) {
    if (of(group).split() instanceof SplitState split && split.getRetreating()) {
      update(group, split.toBuilder().clearRetreating().build());
    }
  }

  void followRequests(String group) {
    update(group, of(group).split());
  }

  /** Derives the group's state under this record, and then its members' if that has changed. */
  void update(String group, @Nullable SplitState split) {
    GroupState next = derive(group, split);
    if (!next.equals(of(group))) {
      records.put(group, next.split());
      states.put(group, next.equals(GroupState.WHOLE) ? null : next);
      refreshMembers(group);
    }
  }

  /** The groups whose records the entry at hand has changed. */
  List<String> changed() {
    return records.changes().stream().map(RowChange::key).toList();
  }

  /**
   * Derives the group's state under the record that the log has stored, and says whether it has
   * changed. Only a rule lets a record lapse, so the record stays as it is.
   */
  boolean deriveStored(String group) {
    GroupState next = derive(group, records.find(group), false);
    boolean changed = !next.equals(of(group));
    if (changed) {
      states.put(group, next.equals(GroupState.WHOLE) ? null : next);
    }
    return changed;
  }

  /** Takes a VM's state from before or after a change, since its mates' goals may depend on it. */
  void noteChanged(@Nullable VmState vm) {
    if (vm != null && !vm.group().isEmpty() && vm.movesBackInHall()) {
      outdated.add(vm.group());
    }
  }

  private void refreshMembers(String group) {
    for (VmState member : fleet.get(fleet.members(group))) {
      VmState now = fleet.refresh(member);
      goalsChanged |= now.due() != member.due() || !Objects.equals(now.goal(), member.goal());
    }
  }

  /** The record lapses once the group is whole, or is apart only by a member that no move left. */
  GroupState derive(String group, @Nullable SplitState split) {
    return derive(group, split, true);
  }

  private GroupState derive(String group, @Nullable SplitState split, boolean mayLapse) {
    List<VmState> members = fleet.get(fleet.members(group));
    LongPredicate cancelled = CancelledDrains.ofAny(members);
    Map<String, Absentee> absentees = new TreeMap<>();
    Set<String> halls = new TreeSet<>();
    Set<String> seenHalls = new TreeSet<>();
    Set<String> reachedHalls = new TreeSet<>();
    Set<Claim> claims = new TreeSet<>(comparingLong(Claim::drain).thenComparing(Claim::crosses));
    for (VmState vm : members) {
      if (vm.present()) {
        halls.add(vm.host().hall());
        if (vm.stillConfirmed()) {
          seenHalls.add(vm.host().hall());
        }
        if (split != null && vm.hasLeftAHost() && !vm.host().hall().equals(split.getFromHall())) {
          reachedHalls.add(vm.host().hall());
        }
        claims.addAll(fleet.hostDrains().claims(vm.host(), cancelled, vm.request().getFullHall()));
      } else if (vm.keepsPlace()) {
        absentees.merge(
            vm.host().hall(),
            new Absentee(vm.name(), vm.host().hall(), vm.missing()),
            (first, other) -> other.unknown() && !first.unknown() ? other : first);
      }
    }
    boolean isSplit = split != null && runsInBothHalls(group, split);
    boolean isCrossing =
        split != null
            && spansHalls(takingPart(group, split))
            && takingPart(group, split).anyMatch(VmState::hasLeftAHost);
    SplitState kept = null;
    if (split != null && (isSplit || isCrossing)) {
      boolean mayRetreat = isSplit && (isCrossing || isFreeToTurn(group, split));
      kept = mayRetreat ? split : split.toBuilder().clearRetreating().build();
    }
    return new GroupState(
        mayLapse ? kept : split,
        isSplit,
        isCrossing,
        isSplit
            && !spansHalls(
                takingPart(group, split)
                    .filter(vm -> vm.present() && !vm.observed().getPresumed())),
        List.copyOf(absentees.values()),
        halls.size() > 1 ? halls : Set.of(),
        halls.size() > 1 ? seenHalls : Set.of(),
        halls.size() > 1 && kept != null ? reachedHalls : Set.of(),
        List.copyOf(claims),
        halls.size() > 1 && !claims.isEmpty()
            ? Set.copyOf(Sets.filter(halls, hall -> isAllEmptied(hall, claims)))
            : Set.of(),
        members.stream()
            .filter(vm -> vm.present() || vm.keepsPlace())
            .map(vm -> vm.listed().rules())
            .filter(VmRules::hasWindow)
            .distinct()
            .toList());
  }

  private boolean isAllEmptied(String hall, Set<Claim> claims) {
    return !fleet.scopes().waysOutOf(hall).isEmpty()
        || claims.stream()
            .anyMatch(
                claim -> fleet.hostDrains().hasAllOut(fleet.hostDrains().get(claim.drain()), hall));
  }

  /** A group that was found split turns back only under no cancel, and to members that are seen. */
  boolean isFreeToTurn(String group, @Nullable SplitState split) {
    return takingPart(group, split).noneMatch(vm -> vm.evacuation().getCancelled())
        && spansHalls(takingPart(group, split).filter(vm -> vm.present() && vm.confirmed()));
  }

  boolean runsInBothHalls(String group, @Nullable SplitState split) {
    return spansHalls(takingPart(group, split).filter(VmState::present));
  }

  static boolean spansHalls(Stream<VmState> vms) {
    return vms.map(vm -> vm.host().hall()).distinct().limit(2).count() > 1;
  }

  /**
   * Brings the outdated groups up to date, and says whether a group has changed a member's goal
   * since this was last asked.
   */
  boolean takeGoalsChanged() {
    while (outdated.pollFirst() instanceof String group) {
      refreshMembers(group);
    }
    boolean changed = goalsChanged;
    goalsChanged = false;
    return changed;
  }

  /** After changes that were undone. */
  void forgetOutdated() {
    outdated.clear();
    goalsChanged = false;
  }
}
