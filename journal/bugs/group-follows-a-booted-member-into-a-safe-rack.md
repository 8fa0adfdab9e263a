# A group follows a booted member into a rack that was called safe

**Open.** Found by `bench/faults --mixed 88200139`, at f27cda07. No scripted test shows it yet, and no fix was tried.

A group of three had been evacuated, and one member then died with its host. The group was asked to move back, and `cancel --all` called that off.
Rack ra-003 was then called safe. Three seconds later the dead member's tenant booted it on a host of that rack, and the next read rightly no longer called the rack safe.

The group was now split. Within 0.2 s, and with no command, the leader began to copy both mates into the evacuated hall, one of them to that very host.
An operator who had acted on the earlier answer would have cut the power of that copy's destination.

The audit lets a split group take a guest back only to the host on which that guest itself was booted, so `safe-racks` fails.
The mates should go to hosts outside racks that have been called safe, or the booted member should follow them. Why the ledger chose this direction after the cancel was not read.

At 1fcaf805 the trace has a `return` from several halls at 50.7 s, `cancel --all` at 52.6 s, the boot on a-0007 at 56.0 s, and at 56.2 s one `Admit` of both mates, staged.
No entry in between turns the group. So the goals are derived from the boot's `Reconcile`. The place to begin is whether the cancel leaves the dead member's part in the return standing.

The same trial fails `durable` for two later attempts of one mate towards that hall. They came after a `move --back` of the booted member, which had died again, and after files had changed the targets.
Whether the product or the audit is wrong about those is not known.
