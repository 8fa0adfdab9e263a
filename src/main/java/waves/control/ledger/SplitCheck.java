package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.LinkAddresses;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.Request;
import waves.control.proto.SplitState;
import waves.planner.model.PauseBudget;
import waves.planner.work.DiskMove;
import waves.site.Constraint;
import waves.site.Constraint.Placed;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.LinkPath;
import waves.site.Shell;
import waves.site.Store;
import waves.site.SwitchWindow;
import waves.site.Vm;

/**
 * Refuses the changes that would keep a group which is crossing from being whole in time. They can
 * be made once it is.
 */
record SplitCheck(Ledger ledger, Fleet old, SiteIndex next, long epochMs) {

  /** A member that has crossed needs a pause in which to turn back. */
  static void requireKeepable(Fleet fleet, VmState vm, double pauseS) throws Refusal {
    if (!PauseBudget.canKeep(pauseS) && hasCrossed(fleet, vm)) {
      throw refusal(vm.group(), vm.name() + " could not turn back within so short a pause");
    }
  }

  /**
   * The leader refuses a budget that is too low. This also holds for commands that it judged side
   * by side.
   */
  static void requireBudget(Ledger ledger, Link changed, double bytesPerS, long epochMs)
      throws Refusal {
    Fleet fleet = ledger.fleet();
    for (SplitState split : fleet.groups().open()) {
      List<LinkPath> open =
          Admissions.pathsWithBudget(ledger, split.getFromHall(), otherHall(fleet, split));
      if (fleet.isCrossing(split.getGroup())
          && epochMs < fleet.groups().endsEpochMs(split)
          && bytesPerS == 0
          && !open.isEmpty()
          && open.stream().allMatch(path -> path.links().contains(changed))) {
        throw refusal(split.getGroup(), "no link would have a budget left");
      }
    }
  }

  /** A start holds a group that no move has split, and so must not be put off past its limit. */
  static void requireStart(Ledger ledger, long startEpochMs, long epochMs) throws Refusal {
    Fleet fleet = ledger.fleet();
    for (SplitState split : fleet.splits()) {
      String group = split.getGroup();
      long askedLaterMs =
          Math.max(0, ledger.clock().acknowledgedEpochMs() - split.getSinceEpochMs());
      long endsMs = fleet.groups().endsEpochMs(split) + askedLaterMs;
      if (!fleet.isCrossing(group)
          && ledger.isSeenSplit(group)
          && fleet.get(fleet.members(group)).stream().anyMatch(VmState::due)
          && ledger.clock().beginsEpochMs(epochMs) < endsMs
          && endsMs <= startEpochMs) {
        throw new Refusal(
            "group %s runs in both halls, and that start would keep it so past max_split_s; run `waves pause`, which stops every other move, and ask again once it is whole, or after `%s`"
                .formatted(group, Shell.option("waves cancel --group", group)));
      }
    }
  }

  /** No disk goes to a store that a drain takes down. */
  static void requireStores(Ledger ledger, Request drain, long epochMs) throws Refusal {
    Fleet fleet = ledger.fleet();
    for (SplitState split : fleet.splits()) {
      for (VmState vm : fleet.get(fleet.members(split.getGroup()))) {
        if (fleet.isCrossing(vm.group())
            && epochMs < fleet.groups().endsEpochMs(split)
            && ledger.diskRules().move(vm) instanceof DiskMove move
            && ledger.diskRules().stores().get(move.toStore()) instanceof Store store
            && DiskRules.willTakeDown(drain, store, fleet.files())) {
          throw refusal(
              vm.group(),
              "this takes down store %s, which %s needs".formatted(store.name(), vm.name()));
        }
      }
    }
  }

  private static String otherHall(Fleet fleet, SplitState split) {
    return fleet.get(fleet.members(split.getGroup())).stream()
        .filter(vm -> Splits.takesPart(vm) && fleet.groups().isAway(vm))
        .map(vm -> vm.host().hall())
        .findFirst()
        .orElse("");
  }

  /** Those between the two halls of a split group. */
  private List<LinkPath> paths(SiteIndex files, String group) {
    SplitState split = requireNonNull(old.groups().of(group).split());
    return files.site().paths(split.getFromHall(), otherHall(old, split));
  }

  private static boolean hasCrossed(Fleet fleet, VmState vm) {
    return Splits.takesPart(vm) && fleet.groups().isAway(vm) && vm.hasLeftAHost();
  }

  void ofFiles() throws Refusal {
    for (SplitState split : old.groups().open()) {
      String group = split.getGroup();
      if (!old.isCrossing(group)) {
        continue;
      }
      for (Vm row : next.site().vms()) {
        if (row.affinityGroup().equals(group) && !old.members(group).contains(row.name())) {
          throw refusal(group, "the files add " + row.name() + " to it");
        }
      }
      for (String vm : old.members(group)) {
        if (Splits.takesPart(old.get(vm))) {
          check(split, old.get(vm));
        }
      }
      if (!old.isSplit(group)) {
        requireSameRacks(group);
      }
      if (epochMs < old.groups().endsEpochMs(split) && lowered(group) instanceof String what) {
        throw refusal(group, "the files lower " + what + ", on which it was staged");
      } else if (epochMs < old.groups().endsEpochMs(split)
          && changedStore(group) instanceof String store) {
        throw refusal(group, "the files change store " + store + ", on which it was staged");
      } else if (takenAway(group) instanceof String what) {
        throw refusal(group, "the files " + what);
      }
    }
  }

  /** Or a host could be reserved for a suspended split in a rack that was called safe. */
  private void requireSameRacks(String group) throws Refusal {
    for (String vm : old.members(group)) {
      String host = old.get(vm).leftHost();
      if (next.isBeingEmptied(host)
          && old.findHost(host) != null
          && !(old.files().isBeingEmptied(host)
              && old.host(host).rack().equals(next.host(host).rack()))) {
        throw refusal(group, "the files put %s, which %s left, in a new rack".formatted(host, vm));
      }
    }
  }

  /** Names a limit that decides how soon the group is whole, and that the files tighten. */
  private @Nullable String lowered(String group) {
    Limits was = old.site().limits();
    Limits now = next.site().limits();
    if (now.maxSplitS() < was.maxSplitS()) {
      return "max_split_s";
    } else if (budgetBytesPerS(next, group) < budgetBytesPerS(old.files(), group)) {
      return "the budgets of the links, as they are named now";
    } else if (now.streamBytesPerS() < was.streamBytesPerS()
        || now.rackBudgetBytesPerS() < was.rackBudgetBytesPerS()) {
      return "the rate of a stream or a rack";
    }
    for (String name : old.members(group)) {
      VmState member = old.get(name);
      Vm vm = row(member);
      if ((vm.maxThrottle() < member.listed().maxThrottle() && !member.request().hasMaxThrottle())
          || (vm.maxDowntimeS() < member.listed().maxDowntimeS()
              && !member.request().hasMaxDowntimeS())) {
        return "the limits of " + name;
      }
      for (String host : List.of(member.host().name(), member.leftHost())) {
        if (old.findHost(host) instanceof Host before
            && next.findHost(host) instanceof Host after
            && after.migrationBytesPerS() < before.migrationBytesPerS()) {
          return "the rate of " + host;
        }
      }
    }
    return null;
  }

  /**
   * Names a store that a member's disks are leaving or bound for, and that the files move, slow or
   * redirect. A member that is blocked may need just that.
   */
  private @Nullable String changedStore(String group) {
    Map<String, Store> stores = Maps.uniqueIndex(next.site().stores(), Store::name);
    for (VmState member : old.get(old.members(group))) {
      if (ledger.diskRules().move(member) instanceof DiskMove move && move.obstacle() == null) {
        for (String name : List.of(move.fromStore(), move.toStore())) {
          if (ledger.diskRules().stores().get(name) instanceof Store was
              && !(stores.get(name) instanceof Store now
                  && servesAsWell(now, was)
                  && (name.equals(move.toStore()) || now.movesTo().equals(was.movesTo())))) {
            return name;
          }
        }
      }
    }
    return null;
  }

  private static boolean servesAsWell(Store now, Store was) {
    return now.hall().equals(was.hall())
        && now.racks().equals(was.racks())
        && (now.bytesPerS() == 0 || (was.bytesPerS() != 0 && now.bytesPerS() >= was.bytesPerS()));
  }

  /**
   * Says what the files take from the group without naming a lower rate. That is refused past its
   * limit too, when an operator may choose to slow it, since it can strand the group unawares.
   */
  private @Nullable String takenAway(String group) {
    for (String name : old.members(group)) {
      VmState member = old.get(name);
      boolean compressed = old.site().mayCompress(member.vm());
      if (compressed && next.row(name) == null && Splits.takesPart(member)) {
        return "leave out %s, which would then not be compressed".formatted(name);
      } else if (compressed && !next.site().mayCompress(row(member))) {
        return "end the compression allowed for " + name;
      } else if (compressed && withFewerCores(member) instanceof String host) {
        return "lower the migration_cores of " + host;
      }
    }
    List<LinkPath> before = paths(old.files(), group);
    List<LinkPath> after = paths(next, group);
    for (AgentState agent : ledger.agents()) {
      if (old.findHost(agent.getHost()) != null
          && !agent.getOff()
          && addressed(agent, after) < Math.min(addressed(agent, before), after.size())) {
        return "name a link for which the agent of %s has no address".formatted(agent.getHost());
      }
    }
    return null;
  }

  private static long addressed(AgentState agent, List<LinkPath> paths) {
    return paths.stream().filter(path -> LinkAddresses.of(agent, path, paths) != null).count();
  }

  /** A host that loses cores, and that the member is on or could cross to, either way. */
  private @Nullable String withFewerCores(VmState member) {
    Host own = member.host();
    for (Host before : old.site().hosts()) {
      if ((before.name().equals(own.name()) || !before.hall().equals(own.hall()))
          && next.findHost(before.name()) instanceof Host after
          && after.migrationCores() < before.migrationCores()) {
        return before.name();
      }
    }
    return null;
  }

  /** Of the links that are in use. Nothing says that the agents can reach one of a new name. */
  private double budgetBytesPerS(SiteIndex files, String group) {
    List<String> inUse = paths(old.files(), group).stream().map(LinkPath::name).toList();
    return paths(files, group).stream()
        .filter(path -> inUse.contains(path.name()))
        .flatMap(path -> path.links().stream())
        .distinct()
        .mapToDouble(link -> ledger.controls().budgetBytesPerS(files.site(), link))
        .sum();
  }

  /** The VM as the files would have it. */
  private Vm row(VmState known) {
    return next.row(known.name()) instanceof Vm row ? row : new LeftOut(ledger, next).row(known);
  }

  private void check(SplitState split, VmState member) throws Refusal {
    String group = split.getGroup();
    Vm was = member.listed();
    Vm vm = row(member);
    if (!vm.affinityGroup().equals(group)) {
      throw refusal(group, "the files take " + vm.name() + " out of it");
    } else if (!staysOpen(split, member, vm) && staysOpen(split, member, was)) {
      throw refusal(
          group, "the files give " + vm.name() + " a window that does not cover the split");
    } else if (!hasCrossed(old, member)) {
      return;
    } else if (vm.coldMoveReason() != null && was.coldMoveReason() == null) {
      throw refusal(
          group, "the files say that " + vm.name() + ", which has crossed, cannot move live");
    } else if (vm.maxDowntimeS() != was.maxDowntimeS() && !member.request().hasMaxDowntimeS()) {
      requireKeepable(old, member, vm.maxDowntimeS());
    }
    String host = member.leftHost();
    if (!ledger.agent(host).getOff() && hasRoom(old.files(), host) && !hasRoom(next, host)) {
      throw refusal(group, "the files leave " + host + " no room to take " + vm.name() + " back");
    } else if (barred(next, member, host) instanceof Constraint rule
        && barred(old.files(), member, host) == null) {
      throw refusal(
          group,
          "by the files %s could not turn back to %s without breaking %s"
              .formatted(vm.name(), host, rule.words(vm)));
    }
  }

  /** The rule of these files, if any, that keeps the member off the host. */
  private @Nullable Constraint barred(SiteIndex files, VmState member, String name) {
    Vm vm = requireNonNullElse(files.row(member.name()), member.listed());
    List<Placed> mates = new ArrayList<>();
    for (Vm mate : vm.spreadGroup().isEmpty() ? List.<Vm>of() : files.site().vms()) {
      VmState now = old.find(mate.name());
      String place =
          now == null ? mate.host() : old.groups().isAway(now) ? now.leftHost() : now.host().name();
      if ((now == null || now.present()) && files.findHost(place) instanceof Host host) {
        mates.add(new Placed(mate, host));
      }
    }
    Vm returning = vm.withOwnHosts(member.home(), member.evacuation().getHome());
    return files.findHost(name) instanceof Host host
        ? Constraint.broken(returning, host, mates)
        : null;
  }

  /** Whether the row's window is open from now until the split has to end. */
  private boolean staysOpen(SplitState split, VmState member, Vm row) {
    long pinnedMs = member.evacuation().getWindowsFromEpochMs();
    var window =
        SwitchWindow.of(
            List.of(row), pinnedMs != 0 ? pinnedMs : ledger.settings().getAcknowledgedEpochMs());
    return window.allowsCommit(epochMs)
        && window.allowsCommit(Math.max(epochMs, old.groups().endsEpochMs(split)));
  }

  /** Whether the host, as these files have it, holds its VMs and those that it keeps room for. */
  private boolean hasRoom(SiteIndex files, String name) {
    Stream<Vm> known =
        Stream.concat(old.get(old.residents(name)).stream(), old.groups().awayFrom(name))
            .map(vm -> requireNonNullElse(files.row(vm.name()), vm.listed()));
    Stream<Vm> added =
        files.site().vms().stream()
            .filter(vm -> vm.host().equals(name) && old.find(vm.name()) == null);
    List<Vm> vms = Stream.concat(known, added).toList();
    return files.findHost(name) instanceof Host host
        && Admissions.holds(host, files.site().limits(), vms);
  }

  private static Refusal refusal(String group, String why) {
    return new Refusal(
        "group %s is split, and %s; wait until it is whole, or `waves move --back` it"
            .formatted(group, why));
  }
}
