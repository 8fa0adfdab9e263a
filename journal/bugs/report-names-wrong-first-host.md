# The report named the wrong `from_host`, and no `to_host` after a cold move

**Found by** the outside check's `report-moves`, in the scenario `ruled`. A resident of the other hall was fetched into
the hall and sent out again, and its row began on the host in between. A model-run reading found the empty `to_host`.

**Cause.** One field was both where a VM began and where a way back takes it. The fix of `return` made it follow each
departure. `to_host` was filled only after a switchover.

**Fix.** The log keeps the first host apart, from the first switchover on. `to_host` is the present host of any VM that
is no longer where it began.

**Test.** `TrueReportTest.aResidentThatWasFetchedAndLeftAgainStillBeganWhereItDid` and `aColdMoveHasItsDestination`.

**Cost.** One host's name for each moved VM, in log format 3.
