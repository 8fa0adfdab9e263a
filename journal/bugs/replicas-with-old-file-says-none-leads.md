# With the old cluster file, `replicas` said that none led

**Found by** a model-run test of the operator's tools. The replacement led, and the check before the night exited with
1.

**Cause.** It asked only the file's schedulers.

**Fix.** Each scheduler says where the members are, and the command also asks those that its file lacks or misplaces.

**Test.** `ReplicasIT.aReplacementBecomesPartOfTheMajority`.

**Cost.** A new field, `apis`, in `/v1/replica`.
