# Shutting one member off in mid-move blocked its group

**Found by** a model-run test of b41f9d86 on real processes.

**How it showed.** `web` and `big` were a declared group with local disks. While `big` was being copied, the owner shut `web` off. Three attempts then failed within 5 s with "web.qcow2 is another volume there", which was false.
The copy of `big` was thrown away, both were blocked, and status listed `web` under "To move cold". A guest in no group was not affected.

**Cause.** A member whose attempt fails stays in its commit group while a mate is admitted, and is admitted again half a second later. Only a group's first admission waited for seeds.
So the seed never got the check by hashes that a shutdown calls for, and each refusal counted against the guest.

**Fix.** A member that has failed is admitted again only once its seed is ready. Its mates go on meanwhile. If the wait is long, the group gives up and queues for the seed, as for any member that cannot start.

**Cost.** None that was measured.

**Test.** `ColdMovesTest.aMemberThatIsShutOffDuringItsCopy…`. The script that found the bug passes.
