# `waves agent --check` passed a `--hypervisor` that the agent refused

**Found by** a model-run test of the operator's tools. The unit then never restarted the agent.

**Cause.** The URI was read only on attaching.

**Fix.** `HypervisorDriver.check` reads it, and tests the start program, before the agent opens anything.

**Test.** `MainTest.anAgentsCheckTriesItsHypervisorsUri`.

**Cost.** None.
