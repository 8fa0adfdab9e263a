# A daemon that died early in Prepare kept its agent from ever attaching

**Found by** a model-run test of the libvirt driver. libvirt kept a paused domain with no process, and the host was out of
the night.

**Cause.** Attaching waited for libvirt to end every unfinished copy, and libvirt never ends that one.

**Fix.** Attaching waits for no guest. Such a copy bears the attempt's mark from its first moment, so it is destroyed like
any other leftover.

Two ways of doing that failed. A cancelled Finish ends the daemon. A plain destroy times out, since the daemon has restored
the job and nothing ends it. After that time-out the driver ends the job with an offline Finish, and then drops the domain.
That part was tried only with the finder's script, with and without a disk, since the kill must fall within some 6 ms.

**Test.** `LibvirtDriverIT.aCopyThatLibvirtIsSlowToFinishKeepsNoAgentOutAndIsResumedLater`.

**Cost.** That VM waits 30 s for its next attempt.
