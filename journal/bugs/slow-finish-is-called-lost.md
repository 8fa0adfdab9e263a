# A Finish that took over 35 s was called a lost guest

**Found by** a model-run test of the libvirt driver. The destination's QEMU stalled for 40 s after the commit, and both
copies stayed paused.

**Cause.** The call timed out while libvirt went on with it. The agent took a copy that was still arriving for one that was
gone, and never looked again.

**Fix.** An attempt's own copy that is still arriving after the commit is waited for, and resumed once libvirt has finished
it. A new agent attaches meanwhile.

**Test.** `LibvirtDriverIT.aCopyThatLibvirtIsSlowToFinishKeepsNoAgentOutAndIsResumedLater`.

**Cost.** None.
