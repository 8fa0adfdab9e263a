package waves.control.ledger;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import waves.control.ledger.inventory.InventoryIntake.Difference;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.OwnMove;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.site.Link;
import waves.site.Shell;
import waves.site.Vm;

/** Refuses files that would undo a command, or take away what a move or a VM still needs. */
record InventoryCheck(Ledger ledger, Difference change, boolean goesOn, long epochMs) {

  void run() throws Refusal {
    List<Attempt> underWay = OffHosts.underWay(ledger);
    if (!goesOn) {
      requireOver(
          underWay.stream()
              .filter(one -> !one.getDrainsOnly() || !AttemptEntries.isInHall(ledger.fleet(), one))
              .toList());
    }
    for (Attempt attempt : underWay) {
      requireNoDoubt(attempt);
      requireKept(attempt.getSource());
      requireKept(attempt.getDestination());
    }
    var leftOut = new LeftOut(ledger, change.next());
    leftOut.requireBounded();
    Fleet fleet = ledger.fleet();
    for (String host : fleet.groups().waysBack().keySet()) {
      if (fleet.findHost(host) != null && !ledger.agent(host).getOff()) {
        requireKept(host);
      }
    }
    for (String host : change.hosts()) {
      if (fleet.get(fleet.residents(host)).stream().anyMatch(leftOut::matters)) {
        requireKept(host);
      }
    }
    requireBudgetsKept();
    if (goesOn) {
      new SplitCheck(ledger, fleet, change.next(), epochMs).ofFiles();
    }
    requireGroupsAgreed();
  }

  private void requireOver(List<Attempt> underWay) throws Refusal {
    if (ledger.fleet().vmsLeft() > 0) {
      throw new Refusal(
          "VMs are still to move between %s and %s; wait for them or cancel them"
              .formatted(change.old().fromHall(), change.old().toHall()));
    } else if (ledger.fleet().groups().open().stream()
        .anyMatch(
            split -> !split.getToHall().isEmpty() && ledger.fleet().isCrossing(split.getGroup()))) {
      throw new Refusal("a drain has split a group; wait until it is whole");
    } else if (!underWay.isEmpty()) {
      Attempt last = underWay.getFirst();
      String host = last.getDestinationSettled() ? last.getSource() : last.getDestination();
      throw new Refusal(
          "%s has yet to finish a move of %s; wait for it, start its agent, or, if it is off, say so with `waves resolve`"
              .formatted(host, last.getVm()));
    }
  }

  private void requireNoDoubt(Attempt attempt) throws Refusal {
    for (String host : List.of(attempt.getSource(), attempt.getDestination())) {
      if (OffHosts.needsRuling(attempt) && change.next().findHost(host) == null) {
        throw new Refusal(
            "these files drop %s, but the move of %s is in doubt there, and without that host %s; first see `%s`, and run `%s`"
                .formatted(
                    host,
                    attempt.getVm(),
                    attempt.getShutOff()
                        ? "its definitions would stay barred"
                        : "nothing would tell which copies of its disks to keep",
                    Shell.command("waves why", attempt.getVm()),
                    Shell.command("waves resolve", attempt.getVm())));
      }
    }
  }

  private void requireKept(String host) throws Refusal {
    String hall = change.old().host(host).hall();
    if (!change.next().hasHostIn(hall, host)) {
      throw new Refusal(
          "host %s holds VMs that have moved, or that a command named, so it must stay in the inventory, in %s"
              .formatted(host, hall));
    }
  }

  /** A budget goes by its link's name, so that a link under a new name would lose it. */
  private void requireBudgetsKept() throws Refusal {
    Set<String> links = links(change.next());
    Set<String> added = Sets.difference(links, links(change.old()));
    Set<String> orphans = Sets.difference(ledger.controls().budgets().keySet(), links);
    if (!added.isEmpty() && !orphans.isEmpty()) {
      String link = orphans.iterator().next();
      throw new Refusal(
          "the files lack link %s, which has a budget, and add %s; run `waves pause` and `%s --reset`, give the files again, and set the budget under its new name"
              .formatted(link, added.iterator().next(), Shell.command("waves budget", link)));
    }
  }

  private static Set<String> links(SiteIndex files) {
    return files.site().links().stream().map(Link::name).collect(toCollection(TreeSet::new));
  }

  /** A group moves as one, so no member that is to move may have a mate that was told otherwise. */
  private void requireGroupsAgreed() throws Refusal {
    Fleet fleet = ledger.fleet();
    SiteIndex next = change.next();
    ListMultimap<String, VmState> joining = MultimapBuilder.treeKeys().arrayListValues().build();
    for (String vm : change.rows()) {
      if (next.row(vm) instanceof Vm row
          && !row.affinityGroup().isEmpty()
          && fleet.find(vm) instanceof VmState known
          && !known.group().equals(row.affinityGroup())) {
        joining.put(row.affinityGroup(), known);
      }
    }
    for (String group : joining.keySet()) {
      List<VmState> members = new ArrayList<>(fleet.get(fleet.members(group)));
      members.removeIf(
          vm -> next.row(vm.name()) instanceof Vm row && !row.affinityGroup().equals(group));
      members.addAll(joining.get(group));
      requireOneWayBack(group, members);
      if (!goesOn) {
        continue;
      }
      requireNoneHeldBack(group, members);
      // One that is due has more to conflict with than one that is excluded or gone.
      Optional<VmState> asked =
          members.stream().filter(VmState::pending).min(comparing(VmState::excluded));
      if (asked.isPresent()) {
        for (VmState mate : members) {
          requireAlike(group, asked.get(), mate);
        }
      }
    }
  }

  /** A move back to another hall takes the whole group along. */
  private static void requireOneWayBack(String group, List<VmState> members) throws Refusal {
    if (MovesBack.sharedBy(members) instanceof OwnMove shared) {
      for (VmState vm : members) {
        String hall = vm.hasMove() ? vm.move().hall() : vm.due() ? vm.askedHall() : shared.hall();
        if (!hall.equals(shared.hall())) {
          throw new Refusal(
              "the files put %s, which was asked to move to %s, in group %s, which is to move back to %s; `waves cancel` one of them, and give the files again"
                  .formatted(vm.name(), hall, group, shared.hall()));
        }
      }
    }
  }

  /**
   * The group would be excluded or cancelled as one, and so be held back if the switchover were
   * reverted.
   */
  private void requireNoneHeldBack(String group, List<VmState> members) throws Refusal {
    Optional<VmState> excluded = members.stream().filter(VmState::excluded).findFirst();
    for (VmState vm : members) {
      if (excluded.isPresent() && !vm.excluded() && ledger.attempts().mayRevert(vm.name())) {
        throw new Refusal(
            "the files put %s, which is switching over, in group %s with %s, which is excluded; give them again once it runs"
                .formatted(vm.name(), group, excluded.get().name()));
      } else if (vm.requested() && ledger.attempts().mayRevert(vm.name())) {
        for (VmState mate : members) {
          requireAlike(group, vm, mate);
        }
      }
    }
  }

  private static void requireAlike(String group, VmState asked, VmState mate) throws Refusal {
    String hall = asked.goalHall();
    String conflict = null;
    String wayOn = "`waves cancel` the first or `waves move` the second";
    if (mate.excluded() && !asked.excluded()) {
      conflict = "is excluded";
      wayOn = "`waves exclude` both or neither";
    } else if (mate.evacuation().getCancelled() && !asked.evacuation().getCancelled()) {
      conflict = "is cancelled";
    } else if (!mate.goalHall().isEmpty() && !mate.goalHall().equals(hall)) {
      conflict = "was asked to be in " + mate.goalHall();
    }
    if (conflict != null) {
      throw new Refusal(
          "the files put %s, which was asked to move to %s, in group %s with %s, which %s; %s, and give the files again"
              .formatted(asked.name(), hall, group, mate.name(), conflict, wayOn));
    }
  }
}
