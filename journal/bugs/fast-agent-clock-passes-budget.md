# A source's fast clock took a link past its budget

**Found by** a model-run test of the links. With a clock that gained 5%, the fullest second held 103% of the budget.

**Cause.** An agent paces its streams by its own clock, and the leader did not allow for that.

**Fix.** `AgentClock` compares each report with the least delayed one of the last 2.5 s. Delays only make a report look
older, so a gain shows a fast clock, and the rates in that host's grants are divided by its pace.

**Test.** `LinkLimitsTest.aSourceWhoseClockGainsIsGivenThatMuchLess`.

**Again, on a busy machine,** one second held 100.37%. That run's record was not kept. The next showed two ways to come close: the onset of the drift, and
spells of a report or two in which the rate was not lowered. The highest pace had been held for a second and then replaced by the latest, which is 1 if
that one report is late. It is now the highest of the last second (`AgentClockTest`). The onset is as before.

**The onset.** On shared cores, 7 of 8 runs held 100.2 to 101.3% in one second. In the one failed run whose record was read, that
was the second in which the drift began. The clock gains until the next report, and the first gain is then spread over the time since the
least delayed report, which may be 2.5 s old. One change was tried: a sender with over half of a link reported every 0.1 s. In turn with those runs, 2 of 8
then failed, with at most 100.7%. But such a source got only 97.6% of its rate, and the test above asks for 98%, so it was not kept. A later model-run test
made the clock gain 25% for 2 s at a time, and the fullest second held 112.8% and 116.2%.

**Fix of the onset.** No report can come before the gain that it tells of. So a lane [follows the slower of its two hosts' clocks](../two-clocks.md).

**Tests.** `LaneClockTest`, and `RepliesTest.anAckStatesTheDestinationsClockToASourceThatAsks`.

**Cost.** A host whose reports were all held up for seconds is leased less for a second after that ends. While only the source's clock is fast, both
corrections apply, so at 25% its lanes carry 80% of their share.

**Still open: both clocks at once.** The fullest second then holds 124.5% (`LaneClockTest.noSecondHoldsMoreThanItsLeaseAsBothClocks…`, expected to fail). Two hosts whose hardware gains alike cannot tell, and the leader learns of it only afterwards.
A third clock would fail in the same way with three. Only sparing the whole drift would do, at a fifth of every night.
