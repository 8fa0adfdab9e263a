# The death of a transient guest's old copy deleted its shared TPM

**Found by** a model-run test of the libvirt driver, with a swtpm that can share its state.

**How it showed.** The source's stopped QEMU was killed after the guest had resumed at its destination. The guest ran on, but the only file of its TPM's state was gone.

**Cause.** The source's job had ended, so libvirt took that death for the end of a transient domain. No earlier fix is known to have brought it in.

**Fix.** By refusal: such a guest is [listed for a cold move](abort-kills-a-shared-tpm.md).

**Test.** `SharedFilesTest.aSharedTpmKeepsAGuestFromMovingLive` shows the refusal. The case was not run again on real programs.

**Cost.** A guest whose TPM state is on shared storage no longer moves live.
