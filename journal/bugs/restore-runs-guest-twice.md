# After a restore of every scheduler, a source resumed a guest that ran at its destination

**Found by** a model-run test of backups, with real QEMU.

**How it showed.** The backup was taken in mid-copy. The guest then switched over, and its source's agent, or every
scheduler, died before the stopped copy was dropped. After the restore and that agent's next start, both copies ran.

**Cause.** The restored log has the attempt undecided, and aborts it. A source resumes on an abort, and nothing asks what
the destination runs.

**Open.** The runbook has a procedure that leaves no stopped copy to resume. `RestoreTest` shows the bug.
