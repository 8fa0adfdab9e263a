# Files that left out a split group's rows stranded it

**Found by** a model-run test of the core. A group that converges only compressed could go neither on nor back.

**Cause.** A VM with no row is not compressed, and takes the site's limits where those are lowered. `SplitCheck` judged a
member that was left out by its old row.

**Fix.** It judges the member as it will be kept, and refuses files that leave out one that may be compressed.

**Test.** `TurningBackTest.filesDoNotEndItsCompressionByLeavingOutARow`.

**Cost.** Such files wait until the group is whole. It is a rule of log format 3.
