# A restore that the disks did not show still ran a guest twice

**Found by** a model-run test of [eras](../eras.md), with three schedulers and stand-in guests.

**How it showed.** A group of two was in mid-copy at the backup, which took the `--runtime` folders too. One source's agent was killed
at the resume, and both folders were restored with no reboot. That guest then ran on both hosts. With the agent frozen instead, its
attempt was never cleared away, and its rack stayed occupied. A reader of events got 200 in the other history both times.

**Cause.** Only the disks' generations began an era, and a restored mark vouched for its restored disk. The destination's agent knew more
than the leader, but only started over after 10 s, and that join aborted the move. A log of f16facc3 has no generations to compare.

**Fix.**

- A mark names its own file's inode and birth time, so a copy of it proves nothing. This needs no agent.
- An agent that is ahead of the log, by its incarnation, its settled moves or an outcome, has the leader begin an era (`LossWatch`). The leader
  compares only after a later entry has committed, so neither a deposed leader nor a quicker follower sets it off. Such an era also doubts
  the aborts that a source has yet to carry out, since the restored log may have made them.
- A release's log with open moves begins an era if most generations are younger than its last event.
- A new leader neither aborts an inherited move whose source may be `READY`, nor logs that source's join, until it has heard the destination or the
  roll call's 5 s are over. Before, whichever agent spoke first decided. That was at first declined for its cost, which falls only on a double fault: a guest that is `READY` when both the leader and
  its destination's agent fail stays stopped for up to 5 s instead of 0.25 s past the election. 700 seeds of `bench/faults` pass with it, under the same audit.

| also considered | why not |
| --- | --- |
| An era at every restart of most schedulers | It needs no proof, but a crash would then keep a `READY` guest stopped for as long as its destination is silent. |
| An era at every upgrade with open moves | The schedulers are upgraded first, and older agents cannot answer a doubt. |

**The second fix.** A backup that is copied over the marks [is noticed](restore-in-place-runs-guest-twice.md). If they come back with a snapshot of their file system, only the agents
can tell, and a source still resumed if its destination's agent had restarted, was silent through the roll call, or a command aborted the move first.

Each entry of a new leader now names the inherited attempts for which neither host has ruled out a commit (`InheritedMoves`). Whatever aborts one of them leaves it doubted, and a `READY`
source waits for the ruling. A restarted agent is a witness, as in an era, and a live one reports as usual. The abort stands once either host has taken it in, or the destination has nothing that may have run.

| also considered | why not |
| --- | --- |
| Hold the abort back with no limit | A command or a join aborts too, and a source's join would wait for another host. |
| Begin an era | Every agent starts over and every reader of events loses its place, after what is nearly always a plain failover. |
| Ask the operator if the destination holds nothing | One machine that reboots with a leader and a destination on it would then leave a guest stopped. |

**Cost.** A guest that is `READY` when the leader fails stays stopped for as long as its destination's agent is silent, or until that host is declared off. One cut between the halls can do both, if it deposes a leader on the destinations' side. A doubted attempt's seed ends with it.

At first any running guest at the destination turned the abort into a commit. In `bench/faults --cached 8500163` a tenant had booted it there, and a switchover was logged that never happened. The abort now stands
if that guest is not the attempt's copy, the source holds nothing, and no disk moved.

**What is left.**

- If the guest has ended at its destination, whose agent has restarted too, nothing is left of the lost commit. The source resumes, with memory that is older than its disks.
  Disks, agents and hypervisors are then just as after a destination's reboot before any commit, where the guest must run again.
- A leader that comes back with its memory inherits nothing, and takes a silent destination for an ordinary fault.
- A source's agent of an earlier release does not wait for the ruling.
- Events reuse indexes unless an agent is ahead of the log.

**Tests.** `MarkFileTest`, and in `RestoreTest` the cases of a destination that knows more, has restarted or is silent, of a command, of a source that has heard the commit, and of a release's log.
`aSourceDoesNotResumeThoughNothingIsLeftOfTheLostCommit` shows what is left, and is expected to fail.
