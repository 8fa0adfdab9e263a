# A host that was once declared off kept its rack safe

Found by a model-run test of moves under faults. The host was mended and ran a guest, with no agent. Fresh files listed
that guest, and the rack was still called safe.

**Cause.** Only an agent's joining ended the word that a host is off.

**Fix.** Changed files that put a VM on the host end it too (`OffHosts`), and the VM counts as there. Files that only go
on listing a VM that has since left do not, nor does a repeat of the same files.

**Test.** `DoubtTest.freshFilesThatPutAGuestOnAHostOutdateTheWordThatItIsOff`.

**Cost.** Whoever edits stale files must drop a dead host's VMs from them, or say again that it is off. It needs format
3.
