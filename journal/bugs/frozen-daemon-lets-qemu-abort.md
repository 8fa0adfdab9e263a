# A frozen libvirtd blinded the watchdog, and QEMU aborted

**Found by** a model-run test of the libvirt driver. The daemon was frozen for 15 s while a throttled copy stalled. The
guest stood still for 28 s, and its QEMU then failed an assertion.

**Cause.** Only the watchdog ended a stalled copy, and it reaches QEMU through the daemon, so busy workers would blind it
too. The stream was then broken while QEMU's timer waited for it.

**Fix.** The agent times the stall itself, in `Outgoing`, which needs no monitor. It then drains the stream until QEMU has
taken a cancel. The driver disarms the timer as it settles. If the agent and the daemon are frozen together, nothing can
reach QEMU.

**Test.** `LibvirtDriverIT.aThrottledCopyThatStandsStillIsEndedEvenIfTheDaemonIsFrozen`.

**Cost.** None.
