# A store's racks were called safe under a shut-off VM whose host was declared off

**Fixed. Found by** `bench/faults --cold`, seed 93000420.

**Cause.** `resolve --host-off` makes every VM of the host lost, and a lost VM used no storage. That is right for a guest that died with its host.
A shut-off VM does not die. Its definition and its disks are intact, and it kept its own host's rack from being safe, but not the racks of its store.

**Fix.** A VM that was shut off when its host was lost (`VmState.stranded`) goes on using its storage. That ends when its host is back, when the operator
leaves it with `waves leave` or `--leave-shut-off`, or on `resolve --gone`. `waves why` says so. The audit was not changed.

Leaving is looked up for each read, and does not change the VM's row, so `leave --undo` makes the store occupied again.

Seed 98000076 of a19c144f then showed that files which dropped the dead host ended the VM's row, and so its use of the store. Files cannot drop a host and keep its VMs,
so they are no word on those disks. The row now stays, and the VM counts as lost until `resolve --gone`.

**Tests.** `ColdMovesTest.itsStoreStaysInUseWhenItsHostIsDeclaredOffUntilItIsLeftOrGivenUp` and `filesThatDropThatHostDoNotGiveItsDisksUp`.
