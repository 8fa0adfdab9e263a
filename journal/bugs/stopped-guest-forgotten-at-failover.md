# A failover dropped a stopped guest from status

**Found by** a model-run test of the command line and the API. A source's agent died during a pause. Under the next
leader the guest was `waiting`, and its alert cleared.

**Cause.** Only the source's last report to that leader said that the guest was stopped.

**Fix.** An abort logs when it found its guest stopped or told to stop, and status lists the guest until its source says
otherwise. That also covers a source that dies before it reports the stop. If the leader is lost too before any abort is
logged, the next one goes by the destination, which reports that it has the full state. A guest that was stopped and
never fully sent is resumed by [its deputy](../deputy.md). A command's abort knows nothing of the stop, so the leader logs
that just after it.

**Tests.** `TrueStatusTest.aGuestThatADeadSourceLeftStoppedIsStillListedByTheNextLeader` and the two that follow
it.

**Cost.** Two fields in format 3. A guest whose order to stop was lost with its agent is listed as stopped though it
runs, as is one that its deputy has resumed. No leader can tell: in each case the last that it knows is its order, or the stop, and then silence. To call
such a guest running would clear the alert for one that is not. So its reason, and now the verdict too, say "as far as is known".

**The finder's script** no longer reaches the case, because the agent's deputy resumes the guest.
`checks/cases/stopped-guest-forgotten-at-failover.py` freezes the deputy first, and asks the same of status and the metric.
