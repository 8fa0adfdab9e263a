# Staged groups were forecast side by side

**Found by** a model-run test of the planner. A hall with four staged groups was forecast at 25 s, and took 121 s.

**Cause.** The night stages one group at a time, and the rehearsal did not.

**Fix.** The rehearsal holds a group back while another is being staged.

**Test.** `PlanAndNightTest.stagedGroupsAreForecastOneAfterAnother`.

**Cost.** None.
