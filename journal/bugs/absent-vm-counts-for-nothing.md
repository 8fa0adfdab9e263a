# A VM that was not seen lost its group and its place

**Found by** model-run tests of plain use. A declared group left without a member that was `UNKNOWN`, and status showed no
split. While a tenant restarted a VM, another got its memory or its place in a spread group (2 of 2 each).

**Cause.** Admission, the group's commit and the planner's input all counted only the VMs that were present.

**Fix.** The [absence rule](../three-tables.md#absence). `survey` and `evacuate` count such a group as blocked.

**Test.** `AbsenceTest`, `AbsentVmsTest`.
