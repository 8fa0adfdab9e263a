# A repeated `evacuate` accepts a start time and ignores it

Found by `bench/faults`: seed 4471 of 7d3856f.

**How it showed.** `evacuate --start` added no VM, and named a time 4 s ahead. It was accepted, and guests switched over before that time.

**Cause.** A repeat may name a start within 5 s of the one in force, since a client works out `now` by its own clock. Such a start was dropped.

**Fix.** The later of the two holds. The deadline and windows stay as they were. Refusing it instead would break a repeated `--start now`
from a client whose clock is ahead.

**Test.** `EvacuationsTest.nothingMovesBeforeAStartThatARepeatNamedAndWasNotRefused`.

**Cost.** Such a repeat can hold the copies for up to 5 s. Only format 3 replays this way.
