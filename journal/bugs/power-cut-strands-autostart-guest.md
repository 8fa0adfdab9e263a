# No host started a guest whose hosts both rebooted after its commit

**Found by** a model-run test of the libvirt driver. The guest had autostart, and stayed off at every boot.

**Cause.** A revert with no copy left records the guest as gone on the destination, where it last ran. The agents treat it as
any revert, so only the source keeps the definition. The leader told that source that the guest belonged elsewhere.

**Fix.** The ledger notes the source (`reverted_to`), and the guest belongs there until it is seen anywhere.

**Test.** `BelongingTest.aGuestThatLostBothCopiesAfterItsCommitBelongsAtItsSourceUntilItIsSeen`.

**Cost.** One field of a VM's state, in format 3.
