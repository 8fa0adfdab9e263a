# A long pause just after a destination's libvirt was killed

**One cause is fixed. That it was the cause is likely, and not proved. Found by** `QemuLabIT`, twice, on five or six cores of a machine whose load was twice its cores.

One guest stopped 0.4 s after a daemon was killed, and stayed stopped for 14 s. Another stopped a second after the kill, for 1.4 s against a limit of 1 s.
Every guest ran once, and moved in the end. The runs' folders were not kept.

**What was run.** Four labs on three crowded cores, with 17 kills of a destination's daemon.

| the kill came | pause |
| --- | --- |
| in a copy, at the stop, or once the state was received | under 0.6 s |
| in Finish, after the commit, three times | up to 4.1 s, for a daemon that was away for 2 |

The lab finds the daemon by a search of all processes, so under load a kill comes later than its record says, and can meet a guest that stopped after that.

**Cause.** A resume that lost its daemon counted as one that may have run the guest. The guest then waited for the next daemon, for the agent's
new attachment and for a listing of every domain. That daemon first kills each unfinished copy, and gives one that is slow to end 10 s. With the 4 s above, that makes 14.

**Fix.** The agent's note says whether it had come as far as the order to run. If not, the resume counts as refused, and the source has the guest back with no daemon.
Only a death within that one call still waits for the next daemon.

**Test.** `LibvirtDriverIT.aCopyThatItsDaemonDropsAfterTheCommitIsProvedNeverToHaveRun`.

**Open,** for a death within that call. `LibvirtDriverIT.aGuestDoesNotWaitForADaemonThatDiedInItsResume` is expected to fail. A daemon that dies just before it gives QEMU the `cont`, and one that dies just after,
both leave the agent a closed connection. In the second case the guest runs, so the source may resume in neither. Only QEMU can tell them apart.
That was tried under system libvirt with the daemon killed: the monitor's socket is root's, with the mode 0775, and refuses the agent's user.

**Wrong guess.** The restarted daemon does not probe QEMU again. The agent was attached within a second of its start.

The pause of 1.4 s was not seen again. Pauses with no fault reached 0.5 s on these cores, so a daemon's start on them may be all there is to it.
