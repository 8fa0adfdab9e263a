package waves.released.format3;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.AgentState;
import waves.released.format3.proto.SplitState;
import waves.released.format3.proto.VmState;
import waves.released.site.Constraint;
import waves.released.site.Constraint.Placed;
import waves.released.site.Host;
import waves.released.site.Limits;
import waves.released.site.Link;
import waves.released.site.SwitchWindow;
import waves.released.site.Vm;

/**
 * Refuses the changes that would keep a group which is crossing from being whole in time. They can
 * be made once it is.
 */
final class SplitCheck {
  /** No switchover fits in a shorter pause. */
  private static final double LEAST_PAUSE_S = 0.015;

  private final Ledger ledger;
  private final Fleet old;
  private final Fleet next;
  private final LeftOut leftOut;
  private final long epochMs;

  SplitCheck(Ledger ledger, Fleet next, LeftOut leftOut, long epochMs) {
    this.leftOut = leftOut;
    this.ledger = ledger;
    this.next = next;
    this.epochMs = epochMs;
    old = ledger.fleet();
  }

  /** A member that has crossed needs a pause in which to turn back. */
  static void requireKeepable(Fleet fleet, Tracked vm, double pauseS) throws Refusal {
    if (pauseS < LEAST_PAUSE_S && hasCrossed(fleet, vm)) {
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
    for (SplitState split : fleet.openSplits()) {
      if (fleet.isCrossing(split.getGroup())
          && epochMs < fleet.endsEpochMs(split)
          && bytesPerS == 0
          && fleet.site().crossings().stream()
              .filter(link -> ledger.controls().budgetBytesPerS(fleet.site(), link) > 0)
              .toList()
              .equals(List.of(changed))) {
        throw refusal(split.getGroup(), "no link would have a budget left");
      }
    }
  }

  private static boolean hasCrossed(Fleet fleet, Tracked vm) {
    return fleet.takesPart(vm) && fleet.isAway(vm) && vm.hasLeftAHost();
  }

  void ofFiles() throws Refusal {
    for (SplitState split : old.openSplits()) {
      String group = split.getGroup();
      if (!old.isCrossing(group)) {
        continue;
      }
      for (String vm : next.members(group)) {
        if (!old.members(group).contains(vm)) {
          throw refusal(group, "the files add " + vm + " to it");
        }
      }
      for (String vm : old.members(group)) {
        if (old.takesPart(old.get(vm))) {
          check(split, old.get(vm));
        }
      }
      if (!old.isSplit(group)) {
        requireSameRacks(group);
      }
      if (epochMs < old.endsEpochMs(split) && lowered(group) instanceof String what) {
        throw refusal(group, "the files lower " + what + ", on which it was staged");
      } else if (takenAway(group) instanceof String what) {
        throw refusal(group, "the files " + what);
      }
    }
  }

  /** Or a host could be reserved for a suspended split in a rack that was called safe. */
  private void requireSameRacks(String group) throws Refusal {
    for (String vm : old.members(group)) {
      String host = old.get(vm).state().getLeftHost();
      if (next.isBeingEmptied(host)
          && !(old.isBeingEmptied(host) && old.host(host).rack().equals(next.host(host).rack()))) {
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
    } else if (budgetBytesPerS(next) < budgetBytesPerS(old)) {
      return "the budgets of the links, as they are named now";
    } else if (now.streamBytesPerS() < was.streamBytesPerS()
        || now.rackBudgetBytesPerS() < was.rackBudgetBytesPerS()) {
      return "the rate of a stream or a rack";
    }
    for (String name : old.members(group)) {
      Tracked member = old.get(name);
      Vm vm = row(member);
      if ((vm.maxThrottle() < member.listed().maxThrottle() && !member.state().hasMaxThrottle())
          || (vm.maxDowntimeS() < member.listed().maxDowntimeS()
              && !member.state().hasMaxDowntimeS())) {
        return "the limits of " + name;
      }
      for (String host : List.of(member.host().name(), member.state().getLeftHost())) {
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
   * Says what the files take from the group without naming a lower rate. That is refused past its
   * limit too, when an operator may choose to slow it, since it can strand the group unawares.
   */
  private @Nullable String takenAway(String group) {
    for (String name : old.members(group)) {
      Tracked member = old.get(name);
      boolean compressed = old.site().mayCompress(member.vm());
      if (compressed && next.find(name) == null && old.takesPart(member)) {
        return "leave out %s, which would then not be compressed".formatted(name);
      } else if (compressed && !next.site().mayCompress(row(member))) {
        return "end the compression allowed for " + name;
      } else if (compressed && withFewerCores(member) instanceof String host) {
        return "lower the migration_cores of " + host;
      }
    }
    List<Link> before = old.site().crossings();
    List<Link> after = next.site().crossings();
    for (AgentState agent : ledger.agents()) {
      if (old.findHost(agent.getHost()) != null
          && !agent.getOff()
          && addressed(agent, after) < Math.min(addressed(agent, before), after.size())) {
        return "name a link for which the agent of %s has no address".formatted(agent.getHost());
      }
    }
    return null;
  }

  private static long addressed(AgentState agent, List<Link> links) {
    return links.stream()
        .filter(link -> LinkAddresses.of(agent, link.name(), links) != null)
        .count();
  }

  /** A host that loses cores, and that the member is on or could cross to, either way. */
  private @Nullable String withFewerCores(Tracked member) {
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
  private double budgetBytesPerS(Fleet files) {
    List<String> inUse = old.site().crossings().stream().map(Link::name).toList();
    return files.site().crossings().stream()
        .filter(link -> inUse.contains(link.name()))
        .mapToDouble(link -> ledger.controls().budgetBytesPerS(files.site(), link))
        .sum();
  }

  /** The VM as the files would have it. */
  private Vm row(Tracked known) {
    return next.find(known.name()) instanceof Tracked listed
        ? listed.listed()
        : leftOut.asKept(known).listed();
  }

  private void check(SplitState split, Tracked member) throws Refusal {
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
    } else if (vm.maxDowntimeS() != was.maxDowntimeS() && !member.state().hasMaxDowntimeS()) {
      requireKeepable(old, member, vm.maxDowntimeS());
    }
    String host = member.state().getLeftHost();
    if (!ledger.agent(host).getOff() && hasRoom(old, host) && !hasRoom(next, host)) {
      throw refusal(group, "the files leave " + host + " no room to take " + vm.name() + " back");
    } else if (barred(next, member, host) instanceof Constraint rule
        && barred(old, member, host) == null) {
      throw refusal(
          group,
          "by the files %s could not turn back to %s without breaking %s"
              .formatted(vm.name(), host, rule.words(vm)));
    }
  }

  /** The rule of these files, if any, that keeps the member off the host. */
  private @Nullable Constraint barred(Fleet files, Tracked member, String name) {
    Vm vm = requireNonNullElse(files.find(member.name()), member).listed();
    List<Placed> mates = new ArrayList<>();
    for (String mate : files.spreadMembers(vm.spreadGroup())) {
      Tracked now = requireNonNullElse(old.find(mate), files.get(mate));
      String place = old.isAway(now) ? now.state().getLeftHost() : now.host().name();
      if (now.present() && files.findHost(place) instanceof Host host) {
        mates.add(new Placed(files.get(mate).listed(), host));
      }
    }
    VmState state = member.state();
    return files.findHost(name) instanceof Host host
        ? Constraint.broken(vm.withOwnHosts(state.getHome(), state.getOriginalHost()), host, mates)
        : null;
  }

  /** Whether the row's window is open from now until the split has to end. */
  private boolean staysOpen(SplitState split, Tracked member, Vm row) {
    long pinnedMs = member.state().getWindowsFromEpochMs();
    var window =
        SwitchWindow.of(
            List.of(row), pinnedMs != 0 ? pinnedMs : ledger.settings().getAcknowledgedEpochMs());
    return window.allowsCommit(epochMs)
        && window.allowsCommit(Math.max(epochMs, old.endsEpochMs(split)));
  }

  /** Whether the host, as these files have it, holds its VMs and those that it keeps room for. */
  private boolean hasRoom(Fleet files, String name) {
    List<Vm> vms =
        Stream.of(
                old.residents(name).stream().map(old::get),
                old.awayFrom(name),
                files.residents(name).stream().filter(vm -> old.find(vm) == null).map(files::get))
            .flatMap(some -> some)
            .map(vm -> requireNonNullElse(files.find(vm.name()), vm).listed())
            .toList();
    return files.findHost(name) instanceof Host host
        && Admissions.holds(host, files.site().limits(), vms);
  }

  private static Refusal refusal(String group, String why) {
    return new Refusal(
        "group %s is split, and %s; wait until it is whole, or `waves move --back` it"
            .formatted(group, why));
  }
}
