# A group that turned back entered a safe rack

Found by a model-run test of requests and later files. Files added a VM that had moved to a split group. The group
turned back, and took the VM into a rack that had been called safe.

**Cause.** The VM kept its claim on the host that it had left long before. So did a member that ran again after it was
gone.

**Fix.** Files that change the members of a crossing group are refused. A VM that joins any group, or turns up anywhere,
loses that claim.

**Test.** `TurningBackTest.filesDoNotChangeWhoIsInASplitGroup`,
`TurningBackTest.aMemberThatRunsAgainHasNoClaimOnTheHostThatItLeft`.

**Cost.** Such files wait until the group is whole. It is a rule of log format 3.
