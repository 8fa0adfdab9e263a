package waves.control.ledger;

import waves.control.ledger.rows.VmState;
import waves.control.proto.CloudChanges;

/** Applies what has changed in the cloud. It visits only the VMs that the record names. */
record CloudEntries(Ledger ledger, AttemptEntries moves, Presences presences) {

  void apply(CloudChanges changes) {
    Fleet fleet = ledger.fleet();
    long before = fleet.cloud().planRevision();
    new IdleServers(ledger).follow(changes);
    fleet.cloud().apply(changes);
    if (fleet.cloud().planRevision() == before) {
      return;
    }
    for (String name : CloudRows.vmsOf(changes)) {
      if (fleet.find(name) instanceof VmState vm) {
        fleet.declare(fleet.ownRow(vm), vm.declared().getSource());
        // The group keeps a copy of its members' rules, which the cloud's row may have changed.
        fleet.groups().followRequests(vm.group());
        presences.followCloud(fleet.get(name));
      }
    }
    // A host's row comes after those of its guests, so the cloud is now known to lack the others.
    changes
        .getHostsList()
        .forEach(host -> fleet.absentFrom(host.getName()).forEach(presences::followCloud));
    ledger.revise();
    moves.abortUnwanted("the cloud has changed");
  }
}
