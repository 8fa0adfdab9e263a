# After a restore, status advised booting a guest that ran elsewhere

**Fixed. Found by** a model-run test of the core. A backup was taken while a guest with a local disk was copied. It landed and moved on to a third host, and every scheduler was then restored.
Status said to boot it on one of the first two hosts, and `resolve` was refused for good, since the guest "could run twice".

**Cause.** The advice looked only at the attempt's two hosts. The refusal did not ask whether there was any copy to resume.

**Fix.** The advice names the host that runs the guest. With no copy on either host, `resolve` is accepted, and the guest is then found where it runs.
If no host runs it, the advice no longer says that neither host has it, since one may define it.

The doubt does not end by itself. A guest on a third host may be a boot from the old disks, and only the operator knows whether the destination's are newer.

**Test.** `RestoreTest.aGuestThatHasMovedOnIsNotToBeBootedAgain`.
