# After a long pause a guest's clock was not set

**Found by** a model-run test of ordinary guests under system libvirt.

**Seen.** It stayed 22 to 24 s behind after its destination's agent had restarted, or its source had taken it back.

**Cause.** The clock is set forward by no more than the move has lasted, and that time was only in memory. A source never set it.

**Fix.** The note holds when the attempt began, and both ends set the clock after their resume. A deputy ends before it can.

**Test.** `LibvirtDriverIT.aGuestWithAGuestAgentIsGivenTheTimeThatItLost`.
