# A server's disk was moved to where Nova never looks

**Found by** a model-run test of the connectors, on a real cloud whose computes mount a second store beside Nova's folder of instances.

**Cause.** The destination pointed the definition at the copy. Nova writes a new definition at each hard reboot, with its own folder's path, where the disk was gone.

**Fix.** A destination refuses a guest of Nova's unless that path leads to the copy. The guest stays at its source, and the reason says what to mount.

**Test.** `RelocationTest`, which fails without the fix. On the real cloud the server now stays, blocked with that reason. The case's script waits for a move, so it ends with 2.

**Cost.** The refusal comes only with the first attempt, after the disk was seeded. So a plan may say that such a hall fits, as for other refused definitions.
