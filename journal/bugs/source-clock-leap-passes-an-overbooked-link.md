# A leap of a source's clock took an overbooked link past its room

**Found by** a model-run test that captured the packets, before [overbooking](../stalls.md) was released. Leaps of 0.1 to 0.3 s took a quarter of a second up to 51 ms past the room, and a second to 1.018 of its budget.

**Cause.** A leap earns a lane tokens, up to its allowance. A plain lease pays for that allowance. A timeline counts only what true time can have given since the last reading.
The simulator's lanes keep true time, so no seed could show it.

**Fix.** On an overbooked link a gap earns one frame at once, and the rest only when the destination's clock confirms it (`Pacer`). A reading can now also raise what the leader counts for its lane.

**Test.** `BoostedPacerTest.aLeapOfItsClockEarnsNoMoreThanAFrame`.

**Cost.** A source that wakes from a stall waits one round trip before it catches up. If most sources' clocks leap, lanes keep to half their rates for 1.25 s.
