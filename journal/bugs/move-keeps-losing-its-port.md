# A busy move lost its port while it caught up

**Found by** generated halls. In seed 119 of `bench/planner agreement` a guest of 4 GiB sent 16 GB.

**Cause.** A move kept its rate while catching up only if its guest wrote a tenth of all the links. This one wrote 42%
of a slow host's port, and a longer move took that.

**Fix.** It also keeps its rate if it writes 30% of what its own path carries. The night takes 231 s, from 263.

So does a group while such a member catches up. Seed 81025 of `bench/planner exact`, where two groups took turns on a slow
host, takes 815 s from 863. Over 600 halls of `agreement` that changes time and bytes by under 0.1%; single nights range
from 9% shorter to 6% longer. Under QEMU a copy still starts over for a throttle that was not foreseen.

**Tests.** `AgreementTest.aBusyMoveKeepsItsSlowPortWhileItCatchesUp` and `soDoesABusyMemberOfAGroup`.

**Cost.** The longer move waits for it.
