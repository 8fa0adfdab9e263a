# A guest landed though its destination could not store its TPM's state

**Found by** a model-run test that filled the destination's swtpm folder during the copy. After its next power-off the guest had a blank TPM.

**Cause.** swtpm and QEMU accept the arriving state though its write has failed. The agent then synced the old file. QEMU is as silent about an NVRAM that it cannot write.

**Fix.** Before it confirms, the destination requires that swtpm has replaced its file, and that there is room for the NVRAM twice over.

**Test.** `GuestPartsIT.aGuestIsConfirmedOnlyIfSwtpmHasStoredItsState`.

**Cost.** Two more looks at files in the pause. A TPM whose state is one file, and not a folder, is only synced.
