# A moved guest read an image on a store whose rack was safe

**Found by** a model-run test of disks.

**How it showed.** A read-only disk, or a template under a disk, stayed on the emptied store.

**Cause.** Agents listed only the disks that can be copied.

**Fix.** They list every open file with its store, and the log keeps that. A file keeps its store on a host that lacks the store's folder.

**Test.** `OpenFilesTest.aFileKeepsItsStore…`, `DiskServersTest`, `DomainDisksTest`.

**Cost.** Such an image does not move, so its rack stays occupied until somebody takes it from the guest.
