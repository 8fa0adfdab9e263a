# A VM that was left stayed left after a run that no agent saw

**Found by** reading the code.

**How it showed.** A VM was left on its host. While that host's agent was down, its owner started it and shut it off. The decision should have ended with the start. It stood, and the rack was called safe with the newer data in it.

**Cause.** A listing said only that a definition was shut off, and not whether it had run since the last listing.

**Fix.** Each definition is listed with [a use mark](../use-marks.md), which the log keeps. A new start in the mark ends the decision. Where the marks cannot tell, the VM still does not move, and its host is unknown until `waves leave` is repeated.

**Cost.** `AgentState.use_marks` and `LeftVm.doubted` are new logged fields. An older agent lists no mark, so the VMs that were left on its host need a new `waves leave` after it restarts or is upgraded.

**Tests.** `StayingDefinitionsTest.aDecisionToLeaveAVmOutlastsAGap…` and `aLeftVmWhoseAgentCannotTell…`, and `LibvirtShutOffIT.eachRunChangesTheUseMark…`.
