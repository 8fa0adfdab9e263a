# The late writes that a move carries pass a store's `read_mb_s`

**Open. Found by** a model-run reading of [seeding](../seeding.md). A simulated guest that wrote 20 MB/s was seeded at its store's 50 MB/s. Its move then read 796 MB from that store at 191 MB/s. `disk_mb_s` has the same gap.

**Cause.** The limit is kept through a seed's lease. A move has one lease for its memory and its disks, and nothing paces the disks apart.

**Weighed, and not built.** Holding the move's whole lease to the store's limit would slow its memory as much, and block guests that move today. A rate for the disks alone needs a new field in grants, a second bucket in the agent and a
term in every judgement of convergence. Even then the last writes are read while the guest is stopped, where the limit would lengthen the pause.

**Test.** `SeedingTest.theWritesThatAMoveCarries…` is expected to fail.
