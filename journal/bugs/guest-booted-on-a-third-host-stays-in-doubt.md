# A guest with a moved disk stayed in doubt on a dead host, while it ran on another

**Found by** a model-run test of the connectors, at a13b9110.

**How it showed.** A disk moved to another store, and the destination died for good as it resumed the guest. The operator declared it off,
ended the stopped copy, and booted the guest on a third host from its newest disk. Status went on naming the dead host, the night did not end,
and `resolve` was refused.

**Cause.** A commit with moved disks waited for its destination or the operator, as if those disks were that host's alone. And `resolve` was refused
lest the guest run twice, though the source had no copy left to resume.

**Fix.** Once the source has no copy and a third host runs the guest with a disk on the store to which it was copied, the commit stands. The source's
image is set aside, and the guest is found where it runs. Otherwise `resolve` is now taken if the source has no copy and the destination is off.
Letting every commit to a store stand at once was not chosen: the dead host may have served that store.

**Tests.** `SeedingTest.aGuestThatIsBootedFromItsMovedDisk…` and `oneWhoseNewestDiskIsOnThatHost…`. The finder's script passes on libvirt.

**Cost.** While such a commit is in doubt, each report of its source has the leader read every host's listing.
