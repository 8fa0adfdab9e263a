# After a brief write error, a guest landed on a disk that lacked megabytes

**Found by** a model-run test of streams. The destination's device failed writes for half a second. The next stream
succeeded, and up to a third of the disk was empty or old.

**Cause.** After a failed `fdatasync` Linux keeps the unwritten pages as clean, and tells no later process. The next
`qemu-nbd` read tables and data from those pages, and so wrote nothing again.

**Fix.** Before each stream, `Seed.readBack` syncs the copies and drops their cache. They are then as after a power cut,
which a checkpoint survives. An error that the agent saw also voids the checkpoint, so the copy is checked by hashes,
after `qemu-img check` has passed its tables. Checking after every unclean end was declined: it would read whole disks
after each restart of an agent. No stream opens a copy that an earlier server still holds, whose late write could land
on newer data.

**Test.** `StorageFaultsIT`. It fails each of about 350 file operations of a move in turn, and cuts the power at each
sync. Its first run found that a power cut in a rename can leave the old image with both names, which `Shelf.take` now
mends. Folders above a new name are synced too.

**Cost.** A write error costs one reading of the disk at both ends. Each stream begins with a sync and a `dd` for each
disk.
