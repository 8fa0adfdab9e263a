# A snapshot or a TRIM killed a guest whose image was seeded byte for byte

**Found by** a model-run test of belongings. QEMU aborted in `hbitmap_set` at the owner's next snapshot.

**Cause.** The seed's bitmaps were on the node of the qcow2 file. QEMU discards a whole cluster even if the file ends inside it, marks that range unclipped, and aborts.

**Fix.** The bitmaps are on the guest's blocks, and the agent [works the file's changes out from its tables](../tracking-qcow2-files.md). A new agent removes the bitmaps that an older one left on a file, at its first listing.

**Cost.** A check by hashes after an internal snapshot or a restart of the source's agent. That page has the other costs.

**Test.** `TrackedImageIT`, above all `aGuestOutlivesATrimOfTheClusterInWhichItsFileEnds`.
