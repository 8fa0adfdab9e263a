# A seed on a dead host was called seeded and fresh

**Found by** a model-run test of the operator's tools. `prepare --watch` exited with 0, 45 s after the seed's host had lost power.

**Cause.** A seed's state did not depend on its host's answering.

**Fix.** It is `waiting`, with the reason, while that agent is silent.

**Test.** `KnownToTheLeaderTest.aSeedOnASilentHost…`.

**Cost.** None.
