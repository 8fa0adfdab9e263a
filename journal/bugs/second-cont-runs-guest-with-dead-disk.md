# A second `cont` ran the guest with a dead disk

**Found by** a model-run test of the QEMU driver. The destination's storage was away for a few seconds at the
switchover. Status said `MOVED`, the source's copy was dropped, and every disk request failed from then on.

**Cause.** A failed reopening of a qcow2 image removes its driver. QEMU refuses that `cont`, but then fails without
setting an error, so it obeys the next. The agent repeated any failed resume.

**Fix.** `Qmp` tells a refusal from silence. The first refusal at a destination sends the guest back. Any later resume,
by any agent, first passes `Disks.requireUsable`, which refuses while a disk has no driver.

**Test.** `QemuHazardsIT.aDestinationThatHasDroppedADiskNeverRunsTheGuest`.

**Cost.** Two more questions to the destination's QEMU in the pause, and one note, for the checks of ownership.
