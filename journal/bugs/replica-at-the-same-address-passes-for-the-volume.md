# A replica at its original's address passes for the same volume

**Partly open. Found by** a model-run reading of [the proof](../same-volume.md).

**Cause.** An exact replica answers every read as its original does, so only something that the source changes can tell them apart.

**Tried: look for the source's lock.** QEMU's lock on an image was seen through its own mount, but not through a FUSE mount of the same folder. So a missing lock does not
prove a replica, and sound guests would be refused. Block devices have no lock that another host sees.

**Weighed.** The agent has nowhere to write in a raw disk. An idle guest writes nothing itself, and a replica that is kept up to date has a busy one's writes too.

**Fix for files.** There is room beside a file. The destination writes a token with a new name in the image's folder, and the source must find it (`Tokens`). It goes that way round
because a replica that is kept up to date passes the source's writes on, but none back. A token also proves storage that names could not, so such sites need no `&same=`.
A survey has no second round, so there the source leaves a token, and the destination looks for it. That only foresees the proof: a replica at the same address passes the survey, and is refused at the move.

**Fix for RBD.** Ceph gives each image an id when it is made, and a mirror or an imported copy has another. Under libvirt, both agents read that id with the guest's own login, and the destination refuses another (`RbdIdentities`).
That needs no write, unlike a token in the image's metadata, which a guest's key may not be allowed to set. It costs each end one `rbd info` for each disk that stays, before the copy begins. An id that one end cannot read proves nothing,
and the move goes on by address as before. `CephIT.anotherImageOfTheSameNameAtTheSameAddressIsRefused` tests it. No pair of real mirrored clusters was tried.

**Left.** Block devices, RBD images under bare QEMU, other network disks, and folders that the destination's agent may not write are still known by WWID or address alone. Requiring `&same=` for all of those would
refuse every guest on Ceph or iSCSI by default, and an operator would answer with one prefix that also turns off the checks that do work.

**Tests.** `VolumesTest.aReplicaAtTheSameAddressIsAnotherVolume` and those after it. `andSoIsAReplicaOfANetworkDisk` is expected to fail.
