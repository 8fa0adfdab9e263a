# A survey stranded a split group

Found by a model-run test of requests and later files. Files gave a member a window two hours off, and the group could
go neither on nor back.

**Cause.** Files were checked only for dropping the hosts of its way back.

**Fix.** `SplitCheck` also refuses a window that does not cover the split, and for a member that has crossed a reason to
move cold, a pause limit that no switchover keeps, or too little room on the host that it left. `limits` is checked
likewise.

**Test.** `TurningBackTest.nothingClosesItsWayBack`.

**Cost.** Such changes wait until the group is whole. It is a rule of log format 3.
