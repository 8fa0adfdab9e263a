package waves.control.ledger;

import java.util.List;
import waves.control.ledger.Intake.Difference;
import waves.control.proto.Attempt;

/** Refuses files that would undo a command, or take away what a move or a VM still needs. */
record InventoryCheck(Ledger ledger, Difference change, long epochMs) {

  void run() throws Refusal {
    List<Attempt> underWay = OffHosts.underWay(ledger);
    if (!change.keepsHalls()) {
      requireOver(underWay);
    }
    for (Attempt attempt : underWay) {
      requireKept(attempt.getSource());
      requireKept(attempt.getDestination());
    }
    new LeftOut(ledger, change.next()).requireBounded();
    Fleet fleet = ledger.fleet();
    for (String host : fleet.groups().waysBack().keySet()) {
      if (fleet.findHost(host) != null && !ledger.agent(host).getOff()) {
        requireKept(host);
      }
    }
    for (String host : change.hosts()) {
      if (fleet.get(fleet.residents(host)).stream().anyMatch(LeftOut::matters)) {
        requireKept(host);
      }
    }
    Conflicts.ofBudgets(ledger, change);
    if (change.keepsHalls()) {
      new SplitCheck(ledger, change.next(), epochMs).ofFiles();
      Conflicts.ofGroups(ledger, change);
    }
  }

  private void requireOver(List<Attempt> underWay) throws Refusal {
    if (ledger.fleet().vmsLeft() > 0) {
      throw new Refusal(
          "VMs are still to move between %s and %s; wait for them or cancel them"
              .formatted(change.old().fromHall(), change.old().toHall()));
    } else if (!underWay.isEmpty()) {
      Attempt last = underWay.getFirst();
      String host = last.getDestinationSettled() ? last.getSource() : last.getDestination();
      throw new Refusal(
          "%s has yet to finish a move of %s; wait for it, start its agent, or, if it is off, say so with `waves resolve`"
              .formatted(host, last.getVm()));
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
}
