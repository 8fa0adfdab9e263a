# A restarted agent passed a guest whose port had gone

**Found by** a model-run reading of the agent.

**Seen.** In a test, the guest passed by its program alone.

**Cause.** What answered before a move is only in memory, and its lack was taken to mean that nothing had.

**Fix.** Such a guest passes only if every probe of every address answers, and is otherwise unchecked.

**Test.** `HealthChecksTest.aRestartedAgentPassesNoGuestThatAProbeMisses`.
