# `drain --done` took a host that was never empty

**Found by** a model-run test of commands.

**How it showed.** The host's agent was dead and a guest ran there. The drain ended as a success.

**Cause.** The ledger looked only at its own VMs.

**Fix.** The leader logs each host when it first finds it empty, before any read says so (`EmptiedHosts`). `--done` has the hosts list
afresh, and refuses one that was never found empty or is in use again.

**Test.** `EmptiedHostsTest.aSilentHostIsNotDone…`.

**Cost.** `--done`, `--skip` and `--end` wait up to 2 s for listings.
