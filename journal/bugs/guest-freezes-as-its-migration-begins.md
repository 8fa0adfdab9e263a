# A guest froze if its Ceph stalled as its migration began

**Found by** a model-run soak of `checks/disks --storage ceph`, [in four crossings of four](../ceph-moves.md#129-more-moves-under-faults-and-four-frozen-guests).

**Seen.** The guest's CPU stood still for 14 to 25 s, until the cluster was back.

**Cause.** To describe an RBD image, QEMU reads its first bytes under its global lock. The agent read the image itself before it described the guest for the destination, but then waited a second or two for that destination's QEMU.
It began to send with no further check. A trace of the monitor's commands showed five descriptions there, and the first of them froze the guest:

| request | made by |
| --- | --- |
| `query-named-block-nodes` and `query-block` | `DomainCustody.depart`, to note the disks' layout |
| `query-block` | libvirt's Begin, which looks for ejected media |
| `query-block` | the check that no disk was resized |
| `query-named-block-nodes` | `OutgoingMigration`, to look for qcow2 images |

So this was no race: any stall that began while the destination started did it. The same trace had three more such holes.

- Each round of a copy changed QEMU's block graph, so each listing during a seed took the graph for a new one, and had the images described again.
- The latches before the stop, and the look for dropped disks after an abort, described the images with no check.
- A guest whose RBD disk stays where it is was stopped with no check at all. A stall that began at any time in its pre-copy froze it there.

**Fix.**

- Every monitor of a guest's own libvirt client goes through `ImageDescriptions`. It lets a running guest with a network disk be described only within 50 ms of the agent's own read, and one description does for 5 s.
- The agent reads the images just before each Begin, side by side.
- The graph that dates a description leaves out the agent's own exports and nodes.
- [The notice before a stop](../preparing-the-stop.md) has the source read the images again. It refuses the stop if they do not answer.
- A stream makes almost no rounds during the memory's first pass, since each round waits for the guest's requests under the same lock.

**After the fix,** `checks/disks --storage ceph --only "source cluster"` passed its ten crossings with no freeze, in one run. Four of them stopped the cluster as the copies were lent or the memory's copy began.
Twelve attempts were aborted: nine because an image did not answer, two for a late switchover, and one because its guest was listed as unable to move.

**Cost.** A guest on Ceph is stopped about 0.2 s later, and its agent starts `rbd` once more for each disk.

**Left.** A stall that begins in the few tens of milliseconds between the agent's look and QEMU's own wait still freezes the guest. QEMU has no way to change an export, or to stop, without that wait, and libvirt's Begin always describes the images.
`RbdMovesIT.aStallThatBeginsJustAfterTheAgentsReadDoesNotHoldQemu` is expected to fail.

**Tests.** `CephIT.aLibvirtGuestIsNeverFrozenByListingsWhileCephStalls`, `RbdMovesIT.aStreamsOwnNodesOutdateNoDescription`, `StorageCheckTest` and `RoundCadenceTest`.
