# A new agent resumed a guest that its owner had paused

**Found by** a reading of the QEMU driver. While the source's agent was dead in a switchover, someone resumed the guest
and paused it again. The next agent took that pause for the attempt's.

**Cause.** Only an agent that was connected heard of the resume.

**Fix.** A finished copy leaves QEMU in `postmigrate`, so `paused` proves that the guest has run since. The agent's own
second stop now has a phase of its own. If the copy broke, QEMU keeps no such trace, but an agent's deputy then resumes
the guest within seconds, before anybody would by hand.

**Test.** `QemuOwnershipIT.aGuestThatItsOwnerResumesAndPausesWhileNoAgentListensStaysPaused`.

**Cost.** None.
