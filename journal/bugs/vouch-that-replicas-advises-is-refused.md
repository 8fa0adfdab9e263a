# With an old cluster file, the `--vouch` that `waves replicas` advised was refused

**Found by** a model-run test of the operator's tools. The waiting scheduler had replaced one of the file's, and none led.

**Cause.** Only the listing asked the members where the others are.

**Fix.** `--vouch` finds its scheduler in the same way.

**Test.** `ReplicasIT.aReplacementBecomesPartOfTheMajority`.
