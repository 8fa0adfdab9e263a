# A daemon that died early in Prepare kept its agent from ever attaching

**Found by** a model-run test of the libvirt driver. libvirt kept a paused domain with no process, and the host was out of
the night.

**Cause.** Attaching waited for libvirt to end every unfinished copy, and libvirt never ends that one.

**Fix.** Attaching waits for no guest. Such a copy bears the attempt's mark from its first moment, so it is destroyed like
any other leftover.

**Test.** `LibvirtDriverIT.aCopyThatLibvirtIsSlowToFinishKeepsNoAgentOutAndIsResumedLater`.

**Cost.** None.
