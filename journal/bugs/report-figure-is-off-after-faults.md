# A report's pause or throttle was off after two faults

**Open in part.** Found by `bench/faults`, which compares every VM's figures with the hypervisors', and allows a figure only to be right or
flagged as a bound. In 2,000 seeds of d55b6fb, 4 of about 23,500 pauses were off.

| how it showed | cause | now | test in `TrueReportTest` |
| --- | --- | --- | --- |
| 0 for a pause | The leader and both agents were lost after the commit. | not timed | `aPauseThatNoLeaderHeardOfIsNotGuessed` |
| 0.63 s for 0.33 | One late message lengthens the hosts' reading, and another the leader's. Both are upper bounds. | The shorter counts only if the other, the planned final copy or the time of the commit bears it out. Otherwise the longer of the two hosts' own spans is given as a lower bound. | `twoLateMessagesDoNotLengthenAPause` |
| 0 for 6.65 s | A source was frozen while the leader's clock leapt, and the leader was then lost. Comparing the two leaders' clocks made the freeze look like a leap. | A pause or a throttle that only such a comparison shortens is a lower bound. | `aFreezeThatIsTakenForALeapAcrossAFailoverLeavesABound` |
| 0 for 0.16 s | A source resumed its guest while cut off, and lost power. | Declaring it off flags what it had yet to report. | `aPauseThatOnlyALostSourceKnewIsNotTimed` |

[A third reading](../costs.md#the-last-thirty) had been tried for the second, and failed.

**Open.** In the same 2,000 seeds, three pauses are still off, where four were.

- In two, the source's clock leapt in the pause while no leader heard it: 0.34 s for 0.21. A leap that is shorter than the silence around it
  fits every other clock. Only QEMU's own times could show it, and flagging every pause in a failover would blank the figures that matter most.
  `aLeapThatNoLeaderSawDoesNotLengthenAPause` is expected to fail.
- In one (21717), a source resumed its guest while cut off and later lost power, and the row says 0. It was not traced further.

In 7,000 further seeds there were more of both, some with a lower bound that a leap had made too high (31727, 51107), and one throttle that was too low (41185).

**Cost.** Two fields in an agent's report, and a few figures that were right are now given only as bounds.
