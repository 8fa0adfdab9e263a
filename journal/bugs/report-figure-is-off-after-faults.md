# A report's pause or throttle can be off after two faults

**Partly open.** Found by `bench/faults`, which now compares every VM's figures with the hypervisors', and allows a figure
only to be right or flagged as a bound. In 700 seeds, 4 of 7,545 pauses and 1 of 91 throttles were off.

**Fixed.** With the leader and both agents lost after the commit, nobody had timed the pause, and it counted as 0. It is now
shown as not timed (`TrueReportTest.aPauseThatNoLeaderHeardOfIsNotGuessed`). That cost nothing.

**Open.**

- One late message lengthens the hosts' reading, and another the leader's: 0.63 s for 0.33. Both are upper bounds, and
  nothing bounds the pause from below. [A third reading](../costs.md#the-last-thirty) was tried before, and failed.
- A frozen source lost a pause of 1.3 s across a failover, with its destination frozen too. It probably took the freeze for
  a leap of its clock. A script of those faults did not show it.
- Twice a throttle was lost with no flag, once at a source that later lost power. Neither was traced.

**Test.** `TrueReportTest.twoLateMessagesDoNotLengthenAPause`, expected to fail.
