# libvirt resumes a suspended guest whose copy breaks

**Open.** Found by a reading of the libvirt driver.

**How it shows.** Someone suspends a guest in mid-copy, and its source's agent or daemon dies before the agent has drained
that copy. The guest runs again.

**Cause.** libvirt resumes any paused domain whose migration fails, if it was running when that began
(`qemuMigrationSrcRestoreDomainState`). `virsh migrate` does the same.

**Why it stays.** A live agent lets such a copy finish, so that it does not fail. Nothing can once the daemon has died. A later
agent could only suspend the guest again, after it has run, and it cannot tell whether that is still wanted.

**Test.** `LibvirtDriverIT.aGuestThatIsSuspendedInItsCopyStaysSoThoughItsDaemonDies`, expected to fail.
