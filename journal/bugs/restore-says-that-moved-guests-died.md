# After a restore, a guest that had moved since the backup was said to have died

**Found by** a model-run test of backups on real QEMU.

**How it showed.** `drain --watch` exited with 3 and named a guest as lost that had run all along. The guest had no UUID, and also lost its looser downtime limit.

**Cause.** An era restarts every agent, and a VM that a restarted agent lacks counts as dead. Nothing took that back when another host listed the guest, whose new process passed for a new boot.

**Fix.** `Presences.foundRunningOn` records a move, with unknown figures, if the new host ran the guest at its first listing of the era, or while the log still had it on its old host. A guest that is booted later stays lost.

**Cost.** A guest that died and was booted elsewhere while no scheduler ran counts as moved, and keeps its limits.

**Test.** `LostGuestsTest`.
