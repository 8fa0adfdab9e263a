# A row of the files picked the stale one of two definitions

**Found by** a model-run test of shut-off VMs on real libvirt.

**How it showed.** A VM had been moved by hand before the cluster began, and `vms.csv` still named its old host. The old definition and disk were moved, and the rack with the newest disk and the saved memory was called safe.

**Cause.** Only a row that a listing had created was marked as unproved. A row of the files passed for proof.

**Fix.** Proof is a positive mark, which only a run or a commit gives, and a definition with saved memory is never a leftover. [The design](../leftover-definitions.md) has the rest.

**Cost.** Both definitions stay until one is started or removed.

**Tests.** `StayingDefinitionsTest.aRowOfTheFiles…`, and `NewestDataTest`.
