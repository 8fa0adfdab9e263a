package waves.released.format3;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import waves.released.format3.proto.VmState;
import waves.released.site.Link;
import waves.released.site.Shell;
import waves.released.site.Vm;

/** Refuses files that could be taken only by undoing a command. */
final class Conflicts {
  private Conflicts() {}

  /** A budget goes by its link's name, so that a link under a new name would lose it. */
  static void ofBudgets(Ledger ledger, Fleet next) throws Refusal {
    Set<String> links = links(next);
    Set<String> added = Sets.difference(links, links(ledger.fleet()));
    Set<String> orphans = Sets.difference(ledger.controls().budgets().keySet(), links);
    if (!added.isEmpty() && !orphans.isEmpty()) {
      String link = orphans.iterator().next();
      throw new Refusal(
          "the files lack link %s, which has a budget, and add %s; run `waves pause` and `%s --reset`, give the files again, and set the budget under its new name"
              .formatted(link, added.iterator().next(), Shell.command("waves budget", link)));
    }
  }

  private static Set<String> links(Fleet fleet) {
    return fleet.site().links().stream().map(Link::name).collect(toCollection(TreeSet::new));
  }

  /** A group moves as one, so no member that is to move may have a mate that was told otherwise. */
  static void ofGroups(Ledger ledger, Fleet next) throws Refusal {
    Fleet old = ledger.fleet();
    Set<String> joined = new TreeSet<>();
    int place = 0;
    for (Vm vm : next.site().vms()) {
      if (!vm.affinityGroup().isEmpty()
          && old.find(vm.name(), place) instanceof Tracked known
          && !known.group().equals(vm.affinityGroup())) {
        joined.add(vm.affinityGroup());
      }
      place++;
    }
    for (String group : joined) {
      List<Tracked> members =
          Stream.concat(
                  next.members(group).stream(),
                  old.members(group).stream().filter(vm -> next.find(vm) == null))
              .filter(vm -> old.find(vm) != null)
              .map(old::get)
              .toList();
      requireNoneHeldBack(ledger, group, members);
      // One that is due has more to conflict with than one that is excluded or gone.
      Optional<Tracked> asked =
          members.stream().filter(Tracked::pending).min(comparing(vm -> vm.state().getExcluded()));
      if (asked.isPresent()) {
        for (Tracked mate : members) {
          requireAlike(group, asked.get(), mate);
        }
      }
    }
  }

  /** The group would be excluded as one, and so stay split if the switchover were reverted. */
  private static void requireNoneHeldBack(Ledger ledger, String group, List<Tracked> members)
      throws Refusal {
    Optional<Tracked> excluded =
        members.stream().filter(vm -> vm.state().getExcluded()).findFirst();
    for (Tracked vm : members) {
      if (excluded.isPresent()
          && !vm.state().getExcluded()
          && Requests.mayBeReverted(ledger, vm.name())) {
        throw new Refusal(
            "the files put %s, which is switching over, in group %s with %s, which is excluded; give them again once it runs"
                .formatted(vm.name(), group, excluded.get().name()));
      }
    }
  }

  private static void requireAlike(String group, Tracked asked, Tracked mate) throws Refusal {
    String hall = asked.state().getGoalHall();
    VmState other = mate.state();
    String conflict = null;
    String wayOn = "`waves cancel` the first or `waves move` the second";
    if (other.getExcluded() && !asked.state().getExcluded()) {
      conflict = "is excluded";
      wayOn = "`waves exclude` both or neither";
    } else if (other.getCancelled() || (other.getCalledOff() && !asked.state().getCalledOff())) {
      conflict = "is cancelled";
    } else if (!other.getGoalHall().isEmpty() && !other.getGoalHall().equals(hall)) {
      conflict = "was asked to be in " + other.getGoalHall();
    }
    if (conflict != null) {
      throw new Refusal(
          "the files put %s, which was asked to move to %s, in group %s with %s, which %s; %s, and give the files again"
              .formatted(asked.name(), hall, group, mate.name(), conflict, wayOn));
    }
  }
}
