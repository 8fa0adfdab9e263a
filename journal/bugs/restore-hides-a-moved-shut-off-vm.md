# After a restore, the host of a moved shut-off VM was called empty

**Found by** a model-run test of backups on real libvirt.

**How it showed.** A shut-off VM moved, its old host was powered off, and an earlier backup was restored. A drain called the VM's new host empty, with the only definition and disk on it.

**Cause.** The restored row had the VM on its old host, which made any other definition a leftover.

**Fix.** A proof of where a VM is ends with its era. The definition stays, and is named. If the old host answers and lacks the VM, the only definition is taken for the VM.

**Cost.** See [the design](../leftover-definitions.md).

**Tests.** `StayingDefinitionsTest.aRestored…`, and `NewestDataTest`.
