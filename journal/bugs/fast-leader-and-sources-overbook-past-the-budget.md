# Fast clocks on the leader and its sources took an overbooked link to 1.15 of its budget

**Found by** a model-run test that captured the packets, before [overbooking](../stalls.md) was released. The leader and half of the sources ran 20% fast, and the destinations kept true time.

**Cause.** The leader checked its clock against the sources' alone, and so its second was 0.83 s. Each lane was still paced by its destination's clock, but boosted rates add up to more than the budget.
The design had taken two wrong clocks for unlikely. The promise allows any number, as long as one end of each stream is right.

**Fix.** Each reading says what the source's clock has lately gained on the destination's (`LaneClock.gainS`), and the leader corrects that witness by it.

**Test.** `OverbookingTest.sourcesWhoseClocksAreAsFastAsTheLeadersDoNotVouchForIt`, and `BoostedPacerTest.aReadingSaysWhatItsClockHasGainedOnTheDestinations`.
The capture's fullest second under the same faults is now 0.92 of the budget.

**Cost.** While most sources' clocks gain on their destinations', no boost is given, and the leader soon returns to plain leases.
