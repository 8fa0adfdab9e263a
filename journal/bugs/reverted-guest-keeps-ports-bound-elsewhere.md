# No resume program ran for a guest that was given back

**Found by** a model-run reading of the agent.

**Seen.** In a test, a source resumed its guest after a revert, and ran nothing.

**Cause.** Only destinations ran it. One that has bound the guest's ports can fall silent before it reports.

**Fix.** A source that has resumed the guest of a reverted move runs it too. The log does not owe that run, so a failure is only in the agent's log.

**Test.** `HostAgentTest.aSourceRunsItsResumeProgramForAGuestThatItTakesBack`.
