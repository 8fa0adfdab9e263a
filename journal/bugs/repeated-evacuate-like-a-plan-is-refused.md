# An unchanged repeat of `evacuate --like` was refused once a VM had moved

**Found by** a model-run test of the core. The repeat exited with 2, and said that its id had been used, while the night ran.

**Cause.** The command kept only the moves of the VMs that were still in the hall, so a repeat had other content.

**Fix.** It sends all of the plan's moves. The ledger already ignored those of VMs that it does not know. The command is larger by the moves that were left out.

**Test.** `OperatorIT.aRepeatOfAnEvacuateLikeAPlanIsTakenThoughOneOfItsVmsHasLeft`.
