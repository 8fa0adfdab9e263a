# `drain --put-back` exits with 0, and says nothing, when it does not put back the guests of an evacuated host

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault.** `waves drain --host a-1 --put-back --when-empty PROGRAM` has moved `web` within its hall. While the program runs, an operator evacuates the rack of `a-1`.
`web` rightly stays where it is. But the drain ends with no note, and exits with 0. It showed in 2 of 2 runs, and under the random load. Without the evacuation, `web` returns.

**Promise.** If "its host has been evacuated", then "the VM is not put back, and the drain exits with 3" (commands, "Putting VMs back").

**Cause.** For a closed host, `PutBacks.enrol` makes the whole hall the VM's target. The VM is in that hall already, so `targets` is empty, and `left += targets.size()` adds nothing. Only a VM that left the hall is counted.

**Fix.** `PutBacks.enrol` counts each VM whose own host is closed, wherever it is and whether or not its group returns.

**Tests.** `RequestOutcomesTest.aPutBackSaysThatItLeftTheGuestOfAnEvacuatedHost`.
