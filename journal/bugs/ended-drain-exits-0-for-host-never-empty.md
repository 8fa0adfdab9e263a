# A blocked drain that was given up exited with 0

**Found by** a model-run test of commands.

**How it showed.** Its rack's store still served a guest.

**Cause.** Only hosts with VMs in the log counted as given up.

**Fix.** The entry of `--end` or `--skip` carries the hosts that the leader has not found empty.

**Test.** `EmptiedHostsTest.aDrainThatIsEnded…`.
