# A move from another rack put an on-time rack at risk

**Found by** a model-run test of status and the alerts. After `evacuate --rack`, a `move` of a VM elsewhere that was
blocked, or whose window opened after the deadline, raised `DEADLINE AT RISK` and `waves_late`.

**Cause.** Until the rack's own VMs had moved, lateness went by the forecast and the blocked and silent VMs of all
moves.

**Fix.** Only the evacuation's own blocked and silent VMs count, and each request has its own live forecast. A `Goal` names
its request. While the dispatcher counts its queue, `RequestEnds` notes what is ahead of each request's last move: the queued
bytes, the load on its hosts and racks, and the moves under way, each for no more than its own stream can take.

| option | result |
| --- | --- |
| take the plan's lead of the rack off the night's forecast | Not built. It calls a rack on time that has fallen behind. |
| count only the request's own bytes | Not built. It calls a rack on time that waits behind a whole hall. |
| count all that is ahead of it in full | A slow move under way would count as if it filled the links. |
| **count what is ahead, and a move under way at its top rate** | One pass, however many requests there are. |

The check of a further `evacuate --rack` made the same mistake, and refused a rack that fitted. `Fit` now judges only the evacuation's own VMs, as delayed by
the others (`aRackFitsBesideAMoveThatIsSlowOrBlocked`).

**Test.** `TrueStatusTest.aBlockedMoveFromAnotherRack…`, `aSlowMoveFromAnotherRack…` and `aRacksForecastIsItsOwnBesideALongerMove`.

**Cost.** A map look-up for each unit in each count. A request's figure is renewed with the count, after a hundredth of the whole night.
