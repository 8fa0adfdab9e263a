# A leader is deposed for work that its successor must do too

**Fixed. Found by** model-run tests of b41f9d86 with 18,000 agents on crowded cores.

**How it showed.** New leaders of a million VMs stepped down because they "waited for a CPU", and their successors began the same work again.
While the agents first connected, the lead moved six times in 71 s.

**Causes.**

- `Vitals` took every late tick for a wait for a CPU. The collector's pauses were up to a third of a new leader's time.
- A leader whose own threads filled its cores was compared with idle followers on machines of the same size.
- A leader counted its agents on the decision thread, which takes new connections last, so it seemed to hear fewer than its followers.
- A leader that was still gaining agents left after 30 s all the same.

**Fix.** Ticks that the collector made late do not count. A follower is better only if the leader's work would fill at most 60% of its cores, and its own wait is scaled by how much more the leader does.
Agents are counted as they connect. The 30 s begin again whenever the leader has gained a quarter of what it lacked.

A first fix lacked the scaling. With three schedulers and 18,000 agents on five cores, the lead then still moved four times in 61 s: leaders waited 37 to 63% of the time, and followers 10 to 19%.

**Cost.** A leader that shares its machine with other work keeps the lead longer if its followers do too. A scheduler of an earlier release does not tell its cores, and is judged as before.

**Tests.** `HandoverTest`: `aLeaderStaysThroughItsOwnCollectorsPauses`, `aLeaderWhoseOwnWorkFillsItsCoresMakesWayOnlyForALargerMachine`, `onCrowdedMachinesALeaderStaysThoughAFollowerWithLessToDoWaitsLess`
and `aLeaderStaysForAsLongAsItIsCatchingUpWithItsAgents`. The count off the decision thread has no test of its own.
