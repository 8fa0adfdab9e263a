# Giving up an upload deadlocked the destination's libvirt

**Fixed for an orderly abort, and open for a killed agent. Found by** `LibvirtShutOffIT`, whose destination stopped answering after one abort, and for every later test.

**Cause.** A shut-off guest's files reach libvirt's folders by a volume upload. When the move was aborted during one, the agent sent the stream's abort and closed the connection at once.
The daemon's event loop then waited for a mutex while every other thread was idle, so it held that mutex itself. Its stack had no symbols. The likely path, from memory of libvirt's source, is that the reply
to a queued stream packet cannot be sent, and the client is then closed under the client's own lock.

**How often.** Six runs of that abort in a loop hung libvirt 11.3 after 5 to 15 rounds each.

**Fix.** The agent waits for libvirt to confirm the abort before it disconnects. Four such loops then ran over 200 rounds each with no hang.

**Test.** `LibvirtShutOffIT.aTpmThatWasOverwrittenWithItsOldTimeAndSizeEndsTheAttempt` now runs 30 times.

**What is left.** An agent that is killed during an upload also disconnects with packets queued, and no client can prevent that. That case was not tried, and the kill trials of `checks/shut-off-guests` have not shown it.
