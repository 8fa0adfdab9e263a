# A VM that was left stays left after a run that no agent saw

**Open. Found by** reading the code.

**How it shows.** A VM is left on its host. While that host's agent is down, its owner starts it and shuts it off. The decision should end with the start, and stands.

**Cause.** A listing says only that a definition is shut off, and not whether it has run since the last listing.

**Not tried.** Agents could list when each local disk was last written. Ending every decision when an agent restarts would not do, since VMs are left for their hosts' reboots.

**Test.** `StayingDefinitionsTest.aVmThatHasRunSinceItWasLeft…`, which is expected to fail.
