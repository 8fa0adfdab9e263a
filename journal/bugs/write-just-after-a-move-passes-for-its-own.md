# Somebody's write just after a move's last one passes for the move's own

**Open. Found by** reading the [pulse](returning-destination-deletes-a-running-guests-disk.md) that was to mend it.

**Cause.** A restarted agent knows only to within 5 s when its stream last wrote a copy, and `cp -p` sets a file's time back. A copy that was written in those 5 s is taken for a seed,
and deleted with it. One that `cp -p` wrote later is set aside. A source sets its image aside in both cases. A file that is open is left.

**Tried.** The pulse, and then [exact times](cut-off-destination-deletes-a-disk-that-was-copied-cold.md), which an agent that lives can keep. One that dies in a write cannot note when that landed.
The time of a change would show `cp -p`, but libvirt changes it too, with each owner. Leaving every doubtful copy would block a VM at each death of an agent.

**Test.** `DiskIdentityIT.aRestartedDestinationLeavesCopiesThatSomebodyWroteJustAfterItsStream` is expected to fail.
