# A disk moved onto a store that a drain had emptied

**Found by** a model-run test of disks.

**How it showed.** A scheduled night copied a disk into a rack that an open drain called empty.

**Cause.** A VM's destination was held only against the stores that its own requests empty.

**Fix.** `DiskRules` blocks a VM while any request takes its `moves_to` down, and names that request. The audit had expected such a move, in
9 of 300 seeds. It now excuses the block while the request stands, and fails a run in which a disk lands on a drained store.

**Test.** `OpenFilesTest.noDiskGoes…`; for the audit, `DrainsAuditTest.noDiskGoes…` and `suchAStoreExcuses…`.

**Cost.** It changes replay, and so holds from format 5 on.
