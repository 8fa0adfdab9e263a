# A guest could not move once its NBD socket's file was deleted

**Found by** a model-run test of owners' acts on guests whose disks move.

**Seen.** It stayed blocked with "NBD server already running".

**Cause.** Only a connection to that file told the agent that the server was its own.

**Fix.** An unused object in QEMU now marks the server too. A marked server that serves somebody else's export is left alone.

**Test.** `OwnersActsIT.aServerWhoseSocketWasDeletedIsReplaced`.
