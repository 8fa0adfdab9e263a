# A moved guest's stored definition named the image that was set aside

**Found by** a model-run test of an administrator's acts under libvirt. A `virsh edit` had made a disk read-only for the next boot, or named its image through a link.
The disk moved to another store, and the guest no longer booted.

**Cause.** The destination rewrote only a disk that had the live one's very path and mode.

**Fix.** The source, which alone can tell, lists each disk of the stored definition that is the same file as a live one (`Relocation.Chain.all`), and the destination
rewrites those too, whatever their mode. An edit in mid-copy that adds such a name ends the attempt before the commit, and the next one carries it; that has no test.
A next boot that needs the image beneath an overlay is refused as the attempt begins, since the overlay's header names it.

**Test.** `LibvirtDiskMovesIT.aDiskThatTheNextBootNamesOtherwiseIsDefinedAsItsCopy` and `anImageThatTheNextBootRestsOnIsNotLeftBehind`. The second failed once in its own
clean-up, which had not ended its attempt.

**Cost.** A listing reads a guest's definitions a few more times. An edit that is made at the source after the handover, and brings a new name for the image, still arrives as it was typed.
