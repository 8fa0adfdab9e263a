# Dropping the source's copy wrote an old TPM state over the shared one

**Found by** a model-run test of the libvirt driver, with a swtpm that can share its state.

**How it showed.** The source's agent was down for 10 s after the resume, and then dropped its copy. After a power cut the guest's TPM held 43, where it had stored 78.

**Cause.** The source's swtpm lives as long as the stopped copy. By a reading of swtpm, it saves its state as it ends, without the lock. No earlier fix is known to have brought it in.

**Fix.** By refusal: such a guest is [listed for a cold move](abort-kills-a-shared-tpm.md).

**Test.** `SharedFilesTest.aSharedTpmKeepsAGuestFromMovingLive` shows the refusal. The case was not run again on real programs.

**Cost.** A guest whose TPM state is on shared storage no longer moves live.
