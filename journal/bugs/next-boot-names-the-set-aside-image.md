# A moved guest's stored definition named the image that was set aside

**Found by** a model-run test of an administrator's acts under libvirt. A `virsh edit` had made a disk read-only for the next boot, or named its image through a link.
The disk moved to another store, and the guest no longer booted.

**Cause.** The destination rewrote only a disk that had the live one's very path and mode.

**Fix.** The source, which alone can tell, lists each disk of the stored definition that is the same file as a live one (`Relocation.Chain.all`), and the destination
rewrites those too, whatever their mode. An edit in mid-copy that adds such a name ends the attempt before the commit, and the next one carries it; that has no test.
A next boot that needs the image beneath an overlay is refused as the attempt begins, since the overlay's header names it.

**Test.** `LibvirtDiskMovesIT.aDiskThatTheNextBootNamesOtherwiseIsDefinedAsItsCopy` and `anImageThatTheNextBootRestsOnIsNotLeftBehind`. The second failed once in its own
clean-up, which had not ended its attempt.

**An edit after the handover** that brought a new name for the image arrived as it was typed. With a hard link on shared storage, the next boot would have used the stale image.
The destination cannot tell what such a name means at the source, so it refuses any late edit that names a new image of a guest whose disks have moved (`Landing`).
`aLateEditDoesNotPointTheNextBootAtTheOldImage` shows it. The test after it first failed because `ScriptedLeader` settled both hosts together, unlike a real leader.

**Cost.** A listing reads a guest's definitions a few more times. A disk that is rightly added to the stored definition in such a pause stays at the source, like any [refused edit](late-edit-stays-at-source.md).
