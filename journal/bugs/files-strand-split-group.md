# Files that ended compression stranded a split group

**Found by** a model-run test of the links. Members that converge only compressed could go neither on nor back. Files
that renamed the links did the same.

**Cause.** `SplitCheck` did not look at compression, and compared only the sum of the links' budgets.

**Fix.** While the group is crossing it refuses files that end a member's compression, lower `migration_cores` on a host
that it could use, or name a link for which an agent would lack an address. Until `max_split_s` has passed, only links
that keep their names count towards the budget.

At first all of that ended with the limit, so that an operator could free the links of a group that is stuck. `budget`
still does that. But files that lack `compression` could strand a late group with nobody meaning to.

**Tests.** `StagedGroupsTest.noFilesEndItsCompressionOrRenameItsLinks`, and the two `pastItsLimit` cases of
`TurningBackTest`.

**Cost.** Such files wait until the group is whole, even if it would converge raw. It is a rule of log format 3.
