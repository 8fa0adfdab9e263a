# A sick leader keeps leading, and a dead destination is waited for again and again

**Found by** model-run stress tests of 7eb84657 on real processes.

| trigger | what happens | state |
| --- | --- | --- |
| One sync of the leader's disk takes 300 ms, every 8 s. Both followers are sound. | From the third stall on, no guest switches over for as long as the stalls last. `Stalls` rightly shuts the stop gate, but `DiskLag` forgets a stall within a second, so the leader never steps down. | Fixed |
| The same | The verdict stayed green, with a finish that was always about 20 s away. | Fixed |
| The leader hears its followers, and no agent. | It keeps leading, and status blames the agents. | Fixed |
| A destination dies while commands keep coming. | Each command restarts the VM's wait for that destination. | Fixed |

**The fix of the verdict.** `StopGate` notes since when a slow log has kept guests from stopping. After 10 s with no stop, the forecast is
withdrawn, a warning gives the commit time and the next step, and the caveat `STALLED` turns the verdict amber. That caveat stands for any
warning that leaves the evacuation with no forecast. The test is `StopGateNightTest.anEvacuationThatASlowLogHasStalled…`, in the simulator.

**The other fixes** are in [sick nodes](../sick-nodes.md). The tests are `HandoverTest`, `QuietFaultsIT.theLeadPasses…` and `SilentDestinationsTest`.
