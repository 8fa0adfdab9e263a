# A guest runs nowhere while its destination or the schedulers are out of reach

**Open in part. Found by** a model-run check of a recorded night. A fault of 25 s, just as the full state arrived, stopped the
guest for as long.

**Cause.** A source became `READY` without knowing that a leader was there, and the leader committed to a host that it might
not have heard for seconds. After either step only the log can release the guest.

**Fix.** Once the state has arrived, the source is `READY` only on the leader's answer, and the leader commits only once the
destination has answered a call. Otherwise the guest resumes at its source within its limit. The exposed time shrinks from
the whole final copy and more, to the commit itself.

**A destination's hypervisor that hangs.** The last call reaches the agent, and says nothing of its hypervisor. A libvirt daemon that was frozen in
mid-copy let the copy finish and commit, and the emulated guest then stood for 35 s, until a call timed out. Now a copy is confirmed only once the
daemon answers, which costs one local call in the pause. And a destination whose hypervisor does not say what it holds for 3 s after the
commit gives the guest back, since it has not ordered it to run.

A daemon that hangs inside Finish still keeps the guest stopped. The agent's note proves that the copy never ran, so giving it back would not
run it twice. But the daemon would activate the disks on waking, under the running source, and disks on a network have no lock to stop that. So it was not built.

**What cannot be fixed.** Some message is the last before the destination runs the guest. If it is lost, the source sees
what it would see had it arrived and the answer been lost. Resuming runs the guest twice in the one case, and waiting runs it
nowhere in the other. Another round trip only makes another message the last. A lease would not help, since a guest that
has run for a moment has written to its disks. The same holds for a majority that is lost with the commit in flight, and for
a hypervisor that dies while it is told to resume. That guest may have run, so only the operator can say.

A `READY` source whose agent dies just as its move is aborted also waits, since only that agent can ask the log.

**Tests.** `StoppedGuestsTest`, whose `aGuestRunsThoughItsDestinationIsCutOffDuringTheCommit` is expected to fail, as is the
script in `checks/known`, for a hypervisor that dies.

**Cost.** One round trip to the leader in each pause, and fields that older agents and schedulers ignore. It is left out for
groups of 16 or more and where it would take over 5% of the limit, so those are exposed as before. A failover in a final
copy now aborts the move.
