# Files that ended compression stranded a split group

**Found by** a model-run test of the links. Members that converge only compressed could go neither on nor back. Files
that renamed the links did the same.

**Cause.** `SplitCheck` did not look at compression, and compared only the sum of the links' budgets.

**Fix.** Until `max_split_s` has passed it refuses files that end a member's compression, or lower `migration_cores` on
a host that it could use. Only links that keep their names count towards the budget.

**Test.** `StagedGroupsTest.noFilesEndItsCompressionOrRenameItsLinks`.

**Cost.** Such files wait until the group is whole, even if it would converge raw. It is a rule of log format 3.
