# After a restore of every scheduler, a source resumed a guest that ran at its destination

**Found by** a model-run test of backups, with real QEMU.

**How it showed.** The backup was taken in mid-copy. The guest then switched over, and its source's agent, or every
scheduler, died before the stopped copy was dropped. After the restore and that agent's next start, both copies ran.

**Cause.** The restored log has the attempt undecided, and aborts it. A source resumes on an abort, and nothing asks what
the destination runs.

**Fix, in part.** A restarted source needs a leader's welcome anyway, so that now says whether the destination of an aborted
attempt lists the guest as running. If so the source never resumes its copy, and status says to end it. A source that has
heard the commit and then hears an abort does the same; it used to ignore the abort, while status said that it had been
told to run the guest.

After a restore a destination ignores the leader for 10 s, disconnects and joins anew before it lists anything. So the
source waits up to 15 s for one that has connected to this leader, and the leader keeps a listing through a disconnection.
Holding back the whole welcome was rejected: it delays committed arrivals, and two hosts can wait for each other.

**Test.** `RestoreTest`, and `HostAgentTest.aRestartedSourceWaitsOnlySoLongToHearWhatItsDestinationRuns`.

**Cost.** Three fields that older agents and schedulers ignore; the log's format is the same. A stopped guest waits up to
15 s longer if its source restarts while its destination has connected to a new leader and listed nothing.

**Open.** The guest can still run twice in these cases. The runbook's procedure leaves no stopped copy to resume.

- The destination's agent is down, or its hypervisor does not answer, when the source restarts.
- A `READY` source has not restarted, never heard the commit, and hears the restored log's abort from any scheduler.

To the source both look like ordinary faults, in which it has promised to resume. Closing them needs the cluster to know
that it was restored. The runtime marks could say so where no machine has rebooted, and a mark of the commit in each
hypervisor would cover a source that had heard it. Neither was built, and neither covers every case.

A restarted source also resumes if the guest has ended, or been paused, at its destination by then. And status names the source until its
copy is ended, since the log takes no listing for a commit. `RestoreTest` expects the first case and the last to fail.
