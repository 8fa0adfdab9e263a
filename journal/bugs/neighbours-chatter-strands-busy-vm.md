# A neighbour's chatter stranded a busy VM

**Found by** a model-run test of the planner. The calm VM crossed first. On what their chatter left of the link, the
busy one could never converge.

**Cause.** Convergence was judged only on links with no chatter.

**Fix.** `Stranding` judges each unit as if it were the last of the night, when all its neighbours are across. One that
fails goes first, and its neighbours wait for it, in the rehearsal and at night. If the rehearsal strands it even so,
the plan blocks it. Judging every unit at its turn instead would block guests that need only wait for a peak to pass.

**Test.** `PlanAndNightTest.aBusyVmCrossesBeforeTheNeighbourWhoseChatterWouldStrandIt` and
`twoThatWouldStrandEachOtherDoNotFit`.

**Cost.** The neighbours wait, unless the busy VM is blocked or its host is silent. Writes that are neither measured nor
guessed give no such protection.
