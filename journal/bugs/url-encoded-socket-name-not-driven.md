# A guest whose sockets were URL-encoded in the usual way could not move

**Found by** a model-run test of the QEMU driver. `web%201.qmp` was listed, and `web+1.qmp` was dialled.

**Cause.** The name was decoded, and encoded again in Java's one way.

**Fix.** `QemuFolder.connect` tries every socket whose name decodes to the VM's. A file whose name does not decode no
longer fails the listing.

**Test.** `QemuOwnershipIT.aSocketsNameMayBeEncodedInAnyWay`.

**Cost.** None.
