# A moved scheduler's old machine stopped a sound majority

**Found by** a model-run test of the operator's tools. s2 was moved, and its old machine booted again and waited unseen.
When s0 was down and a process restarted, the real s2 was taken for an old disk, and no leader was elected. Agents with
an old cluster file also stayed connected to the old machine.

**Cause.** The fix for [the old machine that lost writes](old-machine-of-a-moved-scheduler-loses-writes.md) believed a
poll's claim to an id whenever nothing answered at that id's address, which is so in every restart.

**Fix.** A member's new disk is believed only from an answer at its address. Reports also tell a caller that its id is
taken, and one that hears so from a majority for 6 s exits with the reason, so that agents move on to the address that
the members announce.

**Test.** `IdentityIT.aMachineThatIsNotAtItsIdsAddressDoesNotTakeTheIdWhileItsOwnerRestarts` and
`aSecondMachineWithAnIdThatIsInUseStops`.

**Cost.** A rebooted scheduler's repair waits for one poll of it, about 40 ms, where its own poll had been enough.
Reports gain a field.
