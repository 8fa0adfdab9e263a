# `survey` passed agents that could not share a stream

**Found by** a model-run test of the operator's tools.

**How it showed.** One source's agent was left at f16facc3 in an upgrade. The hall fitted, and only in the night was that agent called too old.

**Cause.** Only admission knew the agents' stream formats. No earlier fix is known to have brought it in.

**Fix.** In a plan, such hosts [refuse each other's guests](fits-leaves-out-what-the-cluster-knows.md). `survey` names the older.

**Test.** `TrueFitTest.aGuestIsPlannedOnlyForAgentsThatCanShareItsStream`.

**Cost.** None is known.
