# A shut-off guest that was renamed in its switchover stayed barred

**Fixed. Found by** a model-run reading of the code.

**Cause.** The rename ends the attempt, but the agent looked for the bar only under the old name.

**Fix.** The note of the launch block has the guest's UUID, by which the agent finds it and lifts its bar. libvirt does not rename a saved guest. This costs nothing.

**Test.** `LibvirtShutOffIT.aGuestThatIsRenamedBehindItsBarCanBeStartedAfterTheAbort`.
