# A shut-off guest that was defined anew could start on both hosts

**Fixed. Found by** `checks/shut-off-guests --kind off-block`, in 2 of 9 forced starts, and by a model-run test of Ceph.

**How it showed.** The owner ran `virsh define` and `virsh start` at the source after it was `READY`. The guest then ran there on its old disk, and could be started at the destination on the copy.

**Cause.** The bar is part of the definition. The locks behind it kept a QEMU only from local files, and ended with the agent.

**Fix.** The source [blocks every launch under the guest's name](../launch-block.md) until the attempt is settled.

**Cost.** Seven more calls to libvirt in each move of a shut-off guest. Its source now needs libvirt's storage driver, as its destination did.

**Tests.** `LibvirtShutOffIT.noDefinitionStartsTheSourceWhileItsAgentIsDownAndTheNextAgentMovesIt`, and the faults `owner-forces-start` and `owner-forces-start-unwatched` of `checks/shut-off-guests`.
