# An agent's restart cost VMs their own hosts

**Found by** a model-run test of the tools. During `return` or `--like`, VMs landed elsewhere because an agent was down
for 10 s.

**Cause.** Any silent destination was given up after 2 s.

**Fix.** A VM waits 45 s for a host that it prefers, unless its window or a split presses.

**Test.** `PlanAndNightTest.aVmWaitsForItsOwnHostThroughABriefSilence`.

**Cost.** VMs bound for a dead host start up to 43 s later.
