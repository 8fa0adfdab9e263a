# A replica at its original's address passes for the same volume

**Open. Found by** a model-run reading of [the proof](../same-volume.md).

**Cause.** An exact replica answers every read as its original does, so only something that the source changes can tell them apart.

**Tried: look for the source's lock.** QEMU's lock on an image was seen through its own mount, but not through a FUSE mount of the same folder. So a missing lock does not
prove a replica, and sound guests would be refused. Block devices have no lock that another host sees.

**Weighed.** The agent has nowhere to write in a raw disk. An idle guest writes nothing itself, and a replica that is kept up to date has a busy one's writes too.

**Test.** `VolumesTest.aReplicaAtTheSameAddressIsAnotherVolume`, which is expected to fail.
