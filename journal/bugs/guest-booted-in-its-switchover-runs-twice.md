# A guest that its owner destroyed and booted in its switchover ran twice

**Fixed, but for the cases below. Found by** a model-run reading of the promises' assumptions.

**How it showed.** After the source was `READY`, `virsh destroy` and `virsh start` there gave a second guest beside the one that landed.

**Cause.** Nothing guarded the source's stored definition in a live migration.

**Fix.** The source [bars that definition](../launch-block.md#a-running-guest) until it has settled the attempt.

**Cost.** One more write of the definition in each live migration, outside the pause. After a power cut in a switchover, the guest cannot be started at its source until that host's agent has learned the outcome.

**Test.** `LibvirtDiskMovesIT.anOwnerCannotBootAGuestWhoseSwitchoverIsHeldUp`, and two in `LibvirtDriverIT`.

**What is left.** A resume of the stopped QEMU, or a boot from a new definition, still runs the guest twice (`guest-resumed-in-its-switchover-runs-twice`).
