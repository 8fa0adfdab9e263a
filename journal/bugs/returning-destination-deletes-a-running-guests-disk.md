# A destination that came back deleted the disk on which a guest ran

**Found by** a model-run test under system libvirt.

**How it showed.** A destination died in mid-copy. The operator copied the image to its new place with `cp`, and booted the guest on another host. When the first came back, it deleted both names of that file.

**Cause.** The copy had the guest's name, so `cp` wrote into it. A restarted agent compared the file's time with itself, and asked only its own QEMU whether the file was open.

**Fix.** While a move may write a copy, the agent touches a file beside it each second (`Pulse`). A copy that was written over 5 s after the last touch is somebody else's, and keeps its name.
One that was only changed since, as `cp -p` makes it look, or that an earlier release lent, is set aside. None loses its name while it is open. That is now asked of the store (`ImageLocks`), since the kernel's table lacks
other hosts' locks. `disks --delete` asks so too, and so does the clearing of a forgotten seed.

| option | why not |
| --- | --- |
| note the exact time of each write | It costs a sync for each, and the last write may still follow the last note. |
| never take a name back after a restart | Each death of an agent would block its VM. |
| go by definitions | A host does not know those of others. |

**Left.** [A write within those 5 s](write-just-after-a-move-passes-for-its-own.md). NFS was not run.

**Test.** `DiskIdentityIT.aDestinationLeavesTheCopiesThatSomebodyHasWrittenSince`, `aDestinationTakesNoNameFromACopyThatIsOpen` and `aStoreTellsOfLocksWithoutTheKernelsTable`.

Under system libvirt, a guest with a local disk also lost its destination's agent in mid-copy, and that host's power just after the next resume. After `resolve` it ran at its source, and then moved whole.
The copy on which it had run was set aside.

**Cost.** For each disk, two syncs as an attempt begins, and a thread that writes one byte a second at each end.
