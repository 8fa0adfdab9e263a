# A move from another rack put an on-time rack at risk

**Found by** a model-run test of status and the alerts. After `evacuate --rack`, a `move` of a VM elsewhere that was
blocked, or whose window opened after the deadline, raised `DEADLINE AT RISK` and `waves_late`.

**Cause.** Until the rack's own VMs had moved, lateness went by the forecast and the blocked and silent VMs of all
moves.

**Fix.** In part. Only the evacuation's own blocked and silent VMs count. **Still open:** the dispatcher keeps one live
forecast, for all moves. Taking the plan's lead of the rack off that figure was weighed and not built, as it could call
a rack on time that has fallen behind. A live forecast for the rack alone is left to try.

**Test.** `TrueStatusTest.aBlockedMoveFromAnotherRack…`, and `aSlowMoveFromAnotherRack…`, which is expected to fail.

**Cost.** A pass over the VMs while any is blocked or silent, in a night that has other moves.
