# A busy move lost its port while it caught up

**Found by** generated halls. In seed 119 of `bench/planner agreement` a guest of 4 GiB sent 16 GB.

**Cause.** A move kept its rate while catching up only if its guest wrote a tenth of all the links. This one wrote 42%
of a slow host's port, and a longer move took that.

**Fix.** It also keeps its rate if it writes 30% of what its own path carries. The night takes 231 s, from 263.

**Left.** This covers lone moves. In seed 81025 of `bench/planner exact` two groups take turns on a slow host, as the
one that would end the night later goes first. That night now sends a tenth more than planned, and its time is [allowed
for](hall-fits-and-ends-late.md). Under QEMU a copy still starts over for a throttle that was not foreseen.

**Test.** `AgreementTest.aBusyMoveKeepsItsSlowPortWhileItCatchesUp`.

**Cost.** The longer move waits for it.
