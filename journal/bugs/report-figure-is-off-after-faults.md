# A report's pause or throttle was off after two faults

**Found by** `bench/faults`, which compares every VM's figures with the hypervisors', and allows a figure only to be right or
flagged as a bound. In 2,000 seeds of d55b6fb, 4 of about 23,500 pauses were off.

| how it showed | cause | now | test in `TrueReportTest` |
| --- | --- | --- | --- |
| 0 for a pause | The leader and both agents were lost after the commit. | not timed | `aPauseThatNoLeaderHeardOfIsNotGuessed` |
| 0.63 s for 0.33 | One late message lengthens the hosts' reading, and another the leader's. Both are upper bounds. | The shorter counts only if the other, the planned final copy or the time of the commit bears it out. Otherwise the longer of the two hosts' own spans is given as a lower bound. | `twoLateMessagesDoNotLengthenAPause` |
| 0 for 6.65 s | A source was frozen while the leader's clock leapt, and the leader was then lost. Comparing the two leaders' clocks made the freeze look like a leap. | A pause or a throttle that only such a comparison shortens is a lower bound. | `aFreezeThatIsTakenForALeapAcrossAFailoverLeavesABound` |
| 0 for 0.16 s | A source resumed its guest while cut off, and lost power. | Declaring it off flags what it had yet to report. | `aPauseThatOnlyALostSourceKnewIsNotTimed` |

[A third reading](../costs.md#the-last-thirty) had been tried for the second, and failed.

Three more causes were left after that.

| how it showed | cause | now | test in `TrueReportTest` |
| --- | --- | --- | --- |
| 0.34 s for 0.21 | The source's clock leapt in the pause while no leader heard it. A leap that is short beside the silence fits every other clock. | A source reads its clock every 50 ms in a pause, so a leap shows as a gap. A gap that no leader timed closely is left out, and the rest is a lower bound. | `aLeapThatNoLeaderSawDoesNotLengthenAPause` |
| 0 for 0.25 s | A new leader took a report from before the stop as proof that there was none, and the source then lost power. | Only a report that answers this leader proves that, and never against the log. | none: it was seen in one seed |
| `sent_gib` 0.1 to 0.3 too low | A stream closed with no last look at it, so up to a report's worth was lost from each attempt. A killed source lost the same, unflagged. | The source reckons the rest from its wire bytes. A killed source's figure is always a lower bound. | `whatWasSentSinceTheLastReportCounts`, `whatAKilledSourceHadSentIsALowerBound` |

Giving every pause in a failover as not timed had been declined for its cost. Looking for gaps keeps those with none. It was also tried to drop
the comparison of two leaders' clocks, and leave out every gap across a failover. That saved 50 lines, and turned five exact figures of `CostRecordTest` into bounds, so it was undone.

Before the second row's fix, 1,500 seeds had 16,627 pauses, of which 802 were bounds and one was off. Of 187 throttles none was off.

A stricter search, and a reading of what was left, found three more.

| how it showed | cause | now | test in `CostRecordTest` |
| --- | --- | --- | --- |
| 0 for up to 12.6 s | The destination resumed the guest, and lost power before it reported. | not timed | `aPauseWhoseEndIsLost…` |
| 45.9 s for 0.9 | A frozen source's clock and the leader's both leapt, and bore each other out. | A leader counts the gaps of over 2 s in its own clock, and they bear nothing out. | `aPauseInWhichAHostAndTheLeaderBothLeap…` |
| 0.61 s for 1.06, or 0 | A source that was frozen after the resume left that out of its count, and the leader dated the stop by the rest. | Such a report dates nothing. | `thoughTheSourceIsCutOffAndFrozen…` |
| 63 s for 3 | The destination's clock leapt, and no leader heard the source. | The destination counts its gaps of over 1.5 s. One that no other clock saw leaves a lower bound. | `aLeapOfTheDestination…` |
| 0 for 0.16 s | The leader that stopped the guest never committed its abort, and the source lost power. My first guess, a night that closed before the report, was wrong. | A source that is lost in any copy leaves its pause untimed. | `aStopThatOnlyALostLeader…` |
| the same, in cached 8500935 | That fix went by the bytes in the log, and a copy of 0.9 s had none there yet. | Any aborted attempt of a lost source leaves it untimed, even one that never began to copy. | the same, with a small guest |
| 0 for 0.06 s, in night 9300740 | The leader's clock and the destination's both leapt before the resume was reported, so the stop was dated after it. | A stop that is dated after its commit leaves the pause to the hosts' clocks. | `leapsOfTheLeaderAndTheDestination…` |

**What is left.** A true freeze that none sees gives only a flagged bound, as "at least 123 ms"
for a pause of 909 in which the source and the majority were frozen. No process can tell that from a leap.

**A throttle of 16.07 s for 18.83.** That run's record is gone, and two runs of `checks/promises --scenario disks --seed 207171` on three crowded cores failed `recovers` before any report was made.
So one throttled guest was put through 4,500 simulated draws of up to four kills, freezes and cuts. Two were 2.4 s short and unflagged. The source ended its count when it *ordered* the throttle off, and was
frozen before the order left. A hung hypervisor does the same. An easing that the hypervisor has not answered for within 0.6 s now makes the figure a lower bound (`aThrottleWhoseEndWasHeldUp…`).
By reading, a long freeze also went unflagged if a leap fell in the same span. That either was the first run's cause is likely, and not proved.

A link's step holds the bytes that were reported in it, so a late report can lift it over the budget. The chart now says so. Moving an excess into
the step before would also hide a true one.

**The throttle of a guest with moving disks.** The source ended its count at the order to stop, but the guest runs on, throttled, until its disks rest, which can take the whole pause limit
in each attempt. The count now ends when the hypervisor says that the guest stopped, or when the stop is dropped (`Meter.ranUntil`, `HostAgentTest.aThrottleCountsUntilTheGuestReallyStops`).
Gaps of over 0.3 s in that span are left out, and flagged if they pass 0.6 s. The first try left out every gap of a pause, which is 80 ms. That left out the whole span, since an agent
whose poll waits behind the stop reads its clock only every 100 ms.

**A pause of 2.75 s for 0.04** (drains 9500468) was the simulator's: it did not retract the pause of a stop that was never carried out, as the real agent does.

## The last two

Both had been left open for fear of turning true figures into bounds. That cost was then measured, on 351 pauses of `bench/faults --night` from seed 93,000,001 that had both readings and were given as exact.

| fault | option | exact figures lost | outcome |
| --- | --- | ---: | --- |
| Two messages are about equally late, so the two upper bounds agree (mixed 88100161 at b255322d: 0.18 s for 0.12). | Agreement no longer counts. The planned final copy or the time of the commit must bear the figure out. | 1 | Chosen, since it deletes a rule. |
| | It counts if the destination's report had a short round trip. | 0 | It needs that time passed along, for one figure in 351. |
| The destination's clock leaps by under 1.5 s, and no other clock sees it. | Any hold of over 0.1 s that the leader did not time is a bound. | 2 | Not chosen. Those two are the pauses of a failover, which are the ones that an operator looks for. |
| | The destination reads its clock every 50 ms while it holds the guest, as the source does. A gap of over 0.1 s is left out unless the leader timed it. | not counted; none in `CostRecordTest` | Chosen. |

The tests are `TrueReportTest.norDoTwoThatAreEquallyLate` and `CostRecordTest.aShortLeapThatNoOtherClockSawDoesNotCount`, which was an expected failure.
A leap of under 0.1 s that no other clock sees still counts, as does one of under 1.5 s under an agent of an earlier release.

## A leap behind a late report

Night 98000417 of a19c144f gave a pause of 93 ms for 20, unflagged. The source's clock leapt by 7 s in the pause. The first report that the leader answered after that had been held up for 73 ms by a cut.
The source takes a leap to be what its own span exceeds the leader's by, so the delay hid as much of the leap, and that part stayed in the pause.

If that report and its answer spend over 50 ms in transit, the stretch of the pause in which the leap fell is now left out whole, and the figure is flagged as a lower bound. Only a pause with a leap is affected.
The test is `CostRecordTest.aLateReportLeavesNoPartOfALeapInThePause`, which logged 202 ms for 0.5 before.

## Two leaps and a grant that names an old report

Night 99000251 of 6c667f74 gave a pause of 32.3 s for 12.7, unflagged. The source was frozen, and its clock and the leader's both leapt. The first grant after the freeze still named the report from before it.
The source counted the leader's gaps against that grant's span, which was empty, so the next grant seemed to bear its own leap out.

Such a grant is now ignored. The test is `SlowdownMeterTest.aGrantThatNamesAnOldReportDoesNotHideTheLeadersLeap`.
A gap between a new report's arrival and the first grant that names it is still counted against the span before that report. No trial has shown that.
