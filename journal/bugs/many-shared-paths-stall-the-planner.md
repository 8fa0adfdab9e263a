# Many shared paths stalled the planner

**Found by** a model-run test of forecasts. 600 VMs on 960 paths through one core got no plan in 150 s.

**Cause.** Every change of a rate solved a dense linear program for each pair of halls.

**Fix.** `PathPacking` fills the paths greedily, and that is proved best when it fills a set of hops that all must cross. Only otherwise is the program solved.
That left 106 s on two busy cores, nearly all in looking up each path's links by name for each pair of halls. A `Topology` now does that once.

**Test.** `LinkRatesTest.pathsThatMeetInOneCoreNeedNoLinearProgram`. The test beside it holds every answer to the program's, on random meshes.

**Cost.** None. As many paths in an irregular mesh may still need the program often.
