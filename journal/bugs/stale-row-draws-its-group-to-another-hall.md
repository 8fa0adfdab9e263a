# A stale row drew its group to another target hall

**Found by** `bench/faults --drains 1030361`. A VM that had reached one target hall began to move to the other.

**Cause.** New files listed a deleted member of its group, on a host of the other hall. Until that host's next listing the ledger took the files' word, and a
group joins its members in the first target hall that has any.

**Fix.** A hall in which a member is seen to run comes before one in which only files say so. Ignoring such rows altogether would split a group whose
member really runs on a silent host.

**Test.** That seed, in `SimulationTest`.
