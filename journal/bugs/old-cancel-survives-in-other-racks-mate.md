# An old cancel lived on in a group's member from another rack

**Found by** a model-run test of the fixes to the ledger. After `cancel --all` and `evacuate --rack`, a new member in
that rack was cancelled, since a member that had come from another rack still bore the mark.

**Cause.** [The fix](old-cancel-drops-later-evacuate.md) lifted a cancel VM by VM, and a cancel spreads by group.

**Fix.** It is lifted for the whole group.

**Test.** `StandingRequestsTest.anEvacuateOfOneMembersHostLiftsTheCancelOfItsWholeGroup`.

**Cost.** None.
