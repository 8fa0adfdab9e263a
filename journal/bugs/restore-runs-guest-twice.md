# After a restore of every scheduler, a source resumed a guest that ran at its destination

**Found by** a model-run test of backups, with real QEMU.

**How it showed.** The backup was taken in mid-copy. The guest then switched over, and its source's agent, or every
scheduler, died before the stopped copy was dropped. After the restore and that agent's next start, both copies ran.

**Cause.** The restored log has the attempt undecided, and aborts it. A source resumes on an abort, and nothing asks what
the destination runs.

**A partial fix was built, and taken out** (d78faaaa). A restarted source's welcome said whether the destination lists the guest
as running, and a source that had heard the commit held its copy on an abort. With real QEMU the guest then ran once in both
cases that showed the bug, and 11 simulated cases passed that fail without it. But a restored destination lists nothing
for 10 s, so the source had to wait up to 15 s for it. That also lengthens pauses after ordinary faults, and added an
exception to the promise. It still ran the guest twice if the destination could not be heard, or if a `READY` source had
never heard the commit.

**Fix.** [Eras](../eras.md). The restored cluster doubts its open moves, and rules on each by what both hosts hold.

**Tests.** `RestoreTest`: 27 of its 70 cases fail when no era begins. `model/switchover.pml` has `RESTORE`. With three
schedulers and emulated QEMU the guest ran once with the source's agent killed, with it frozen through the restore, and with the
destination's agent dead for 25 s more.
