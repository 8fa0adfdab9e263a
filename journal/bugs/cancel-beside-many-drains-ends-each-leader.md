# A `cancel` of many VMs, beside many open drains, runs each leader out of memory in turn

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault** Three schedulers have the documented 512 MiB, and 40,000 VMs. 950 hosts each have a drain that is scheduled for later. An operator cancels the 40,000 VMs by name, in one command of 0.5 MB, and repeats it with its id as api.md says.
Each number is within the limits: 1,000 open drains, 100,000 names and 4 MiB. Expected: an answer, or a refusal. Got: the leader exits with 3, and the repeat ends the next leader too. The majority was gone within 16 to 21 s.
It showed in 2 of 2 runs. With 600 drains, the command had no answer in 92 s, and the lead went round through eight terms. With 250 drains, or with 5 (`CONTROL=1`), it is answered within 2 s.

**Promise.** A command that needs too much memory gets 413. No rule stops a scheduler, and a repeat is safe.

**Cause** `MoveCommands.cancel` writes the ids of all open drains into `cancelled_drains` of every named VM, whether or not a drain concerns that VM. Here that is 38 million numbers, in the draft and again in the entry.
`CommandSize` measures only the command, and `LedgerReplica.MOST_ENTRY_BYTES` (1 GiB) is checked after the rows are built, and is twice the heap. Where the command does fit, the lists stay in every ledger and snapshot.

**Fix.** A VM's row now has the last drain that was open at its cancel, and the drains that have since been told to retry it (`CancelledDrains`). Requests are numbered in order, so that means exactly what the list meant.
The lists of format 6 are still obeyed. Keeping only the drains that concern the VM was rejected: a cancel also holds against a drain onto whose hosts the VM lands later, and overlapping drains would still have made long lists.
Overlapping drains fill the heap with no cancel at all, since each VM keeps a claim for each. `DrainOverlap` refuses a drain, or files, that would make over 250,000 claims, or four times the site.

**Cost.** Two new fields of format 7. A hall of 18,000 VMs can have 12 drains of all of it open at once.

**Test.** `HostDrainsTest.aCancelTakesNoMoreRoomInAVmsRowBesideManyDrains` and `drainsOverlapOnlyAsFarAsAHeapHoldsTheirClaims`. In the case above, the cancel is now answered in 1 s.
