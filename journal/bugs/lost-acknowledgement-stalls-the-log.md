# One lost acknowledgement stalled a healthy cluster

**Found by** a model-run test of the log. The leader's connections broke between an append and its answer. No read was
answered until someone sent a command.

**Cause.** Ratis forgets an append that breaks off, and a heartbeat's answer does not say what the follower holds.

**Fix.** When entries are sent, unacknowledged and no longer awaited, `Appender` sends the last again. Going back to the
last acknowledged one would have made a new leader, which knows of none, send snapshots.

**Test.** `QuietFaultsIT.anEntryWhoseAcknowledgementsAreLostCommitsWithNoOtherAfterIt`.

**Cost.** One repeated entry after such a break.
