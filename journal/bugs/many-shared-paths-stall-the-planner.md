# Many shared paths stalled the planner

**Found by** a model-run test of forecasts. 600 VMs on 960 paths through one core got no plan in 150 s.

**Cause.** Every change of a rate solved a dense linear program for each pair of halls.

**Fix.** `PathPacking` fills the paths greedily, and that is proved best when it fills a set of hops that all must cross. Only otherwise is the program solved.
That left 106 s on two busy cores, nearly all in looking up each path's links by name for each pair of halls. A `Topology` now does that once.

**Test.** `LinkRatesTest.pathsThatMeetInOneCoreNeedNoLinearProgram`. The test beside it holds every answer to the program's, on random meshes.

**Cost.** None. As many paths in an irregular mesh may still need the program often.

## The night

A lab of 48 VMs on 256 paths had hardly begun after 80 s, with the leader's decision thread in the solver. `PathShares` gave it three variables and three rows for every path, though most carry
nothing. It now leaves those out. And `PathPacking` gave up whenever moves that stand ready had been promised more than the links have, which is the usual case. It now answers that too, in the same test.

On four cores that thread then took 8% of one. The night still missed its 30 s, with 10 and 18 VMs left after 80, since the lab's 40 relays took 2.4 cores. Simulated, it takes 30.8 s.
