# The alert for cold moves paged before the night

**Found by** a model-run test of the command line and the API. It fired after the runbook's trial move.

**Cause.** The rule took every state but `IDLE` and `SCHEDULED` for a night, and one move makes the state `DONE`.

**Fix.** The rule reads `waves_cold_move_due_vms`, which counts only VMs in the way of an `evacuate` whose start has
come.

**Test.** `OperatorIT.aColdVmPagesOnlyOnceAnEvacuateHasAskedForItsHost`.

**Cost.** The alert rules must be loaded again.
