package waves.control.ledger;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.stream.Stream;
import waves.control.proto.SplitState;
import waves.planner.PauseBudget;
import waves.site.Host;
import waves.site.SwitchWindow;
import waves.site.Vm;

/**
 * Refuses the changes that would keep a group which is crossing from being whole in time. They can
 * be made once it is.
 */
final class SplitCheck {
  private final Ledger ledger;
  private final Fleet old;
  private final Fleet next;
  private final long epochMs;

  SplitCheck(Ledger ledger, Fleet next, long epochMs) {
    this.ledger = ledger;
    this.next = next;
    this.epochMs = epochMs;
    old = ledger.fleet();
  }

  /** A member that has crossed needs a pause in which to turn back. */
  static void requireKeepable(Fleet fleet, Tracked vm, double pauseS) throws Refusal {
    if (!PauseBudget.canKeep(pauseS) && hasCrossed(fleet, vm)) {
      throw refusal(vm.group(), vm.name() + " could not turn back within so short a pause");
    }
  }

  private static boolean hasCrossed(Fleet fleet, Tracked vm) {
    return fleet.inPlay(vm) && fleet.isAway(vm) && vm.hasLeftAHost();
  }

  void ofFiles() throws Refusal {
    for (SplitState split : old.splits()) {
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
        if (old.inPlay(old.get(vm))) {
          check(split, old.get(vm));
        }
      }
    }
  }

  private void check(SplitState split, Tracked member) throws Refusal {
    String group = split.getGroup();
    Vm was = member.listed();
    Vm vm = next.find(member.name()) instanceof Tracked listed ? listed.listed() : was;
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
    }
  }

  /** Whether the row's window is open from now until the split has to end. */
  private boolean staysOpen(SplitState split, Tracked member, Vm row) {
    long pinnedMs = member.state().getWindowsFromEpochMs();
    var window =
        SwitchWindow.of(
            List.of(row), pinnedMs != 0 ? pinnedMs : ledger.settings().getAcknowledgedEpochMs());
    long endsMs = split.getSinceEpochMs() + Math.round(1e3 * old.site().limits().maxSplitS());
    return window.allowsCommit(epochMs) && window.allowsCommit(Math.max(epochMs, endsMs));
  }

  /** Whether the host, as these files have it, holds its VMs and those that it keeps room for. */
  private boolean hasRoom(Fleet files, String name) {
    List<Vm> vms =
        Stream.of(
                old.residents(name).stream().map(old::get),
                old.awayFrom(name).filter(Tracked::present),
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
