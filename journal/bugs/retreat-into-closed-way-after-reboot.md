# A group was turned back into a way that was closed

**Found by** a model-run test of the fixes to the ledger. All of a staged group had crossed but one member, which could
not. That member was shut down, the racks were called safe, and it was booted again in place. The group was turned back,
no host would take its members, and status forecast an end in 25 s.

**Cause.** The log had taken away the way back, since those racks might be off. `SplitWays` did not ask it.

**Fix, in part.** `SplitWays` asks. The group is not turned, and status shows the one member as blocked, with its
reason.

**What stays open.** The group is split past its limit. Its members could become whole only by entering racks that were
called safe, which `safe-racks` forbids without a command. `waves move --back` is that command.

**Test.** `RebootedMemberTest`: one case for the fix, and one that is expected to fail.

**Cost.** None.
