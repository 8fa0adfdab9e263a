# A live move could end, roll back or delete a TPM on shared storage

**Found by** a model-run test with swtpm 0.8, which can share its state. It showed three harms.

| trigger | harm | cause |
| --- | --- | --- |
| The source resumes the guest by itself. | Its swtpm exits. | The destination's swtpm takes the lock as it loads the state. |
| The source's copy is dropped late. | The newer state is overwritten. | Its swtpm saves as it ends. |
| A transient source's copy dies. | The state is deleted. | libvirt takes that for the end of the domain. |

**Fix.** Such a guest is listed for a cold move, as it already was with swtpm 0.7. With local state it moves live. No order of steps avoids the first harm: the destination
must load the state before the commit, and a source must be able to resume until then without reaching it.

**Test.** `SharedFilesTest.aSharedTpmKeepsAGuestFromMovingLive`. `aGuestWithASharedTpmMovesLive` is expected to fail.

**Cost.** Those guests no longer move live.
