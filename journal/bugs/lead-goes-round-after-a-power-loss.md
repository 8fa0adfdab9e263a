# After a power loss, the lead went round the schedulers

**Found by** a model-run test of [the whole hall on separate machines](../runs/whole-hall.md#with-faults), with 990 agents.

**What happened.** After each of five power losses on all schedulers, the leader handed over three to five times in about 20 s. Its reason was, for example, "it hears 108 agents, and scheduler-4 hears 268".
Each new leader began cold, and each that stepped down was passed over for a minute or more. So the lead once came to rest on the slowest machine, and no guest switched over for 111 s.

**Cause.** `Handover` compared the replicas' counts of agents while the agents were still dialling. The leader has the most other work, so it is always behind, whichever replica leads.

**Fix.** While any replica has gained an agent in the last 5 s, missing agents are waited for as long as a few missing agents are, which is 30 s. A leader that is losing agents makes way
as quickly as before, unless others arrive meanwhile. A slow disk or a lack of CPU counts as before.

**Test.** `HandoverTest.aLeaderStaysWhileAgentsAreStillArrivingAfterARestart`, and the three tests after it. In six more power losses of the same run there was one such handover, at the bound of 30 s, by a leader that was being profiled.

**What it does not mend.** A power loss still leaves [41 to 52 s of the budget unused](power-loss-makes-every-agent-rejoin.md). Five losses without the fix left 40 to 58 s, so no gain in time is proved.
