# The operator's programs inherited the agent's priority

**Found by** a model-run reading of the agent.

**Seen.** In a test, a program had its caller's scheduling policy. A real-time one that spins would starve guests.

**Cause.** They alone were started without `OwnSession.PREFIX`.

**Fix.** They have it.

**Test.** `HookProgramTest.itDoesNotInheritTheAgentsPriority`.
