# Eras: what a log may have lost

**The problem.** A cluster that was restored whole from a backup took its log for the truth. It aborted moves that had committed
since, so [a guest ran twice](bugs/restore-runs-guest-twice.md), and it [used event indexes again](bugs/events-resume-across-restore.md).
Reading the code showed two more ways. It used attempt numbers again, which are what a hypervisor's proof of a copy rests on. And a
`READY` source that had missed an abort could have its move committed, and then drop the only copy.

## Who notices

| option | why not, or why |
| --- | --- |
| A source asks the destination before every resume after an abort (built in d78faaaa) | It lengthens pauses after ordinary faults, and had to guess when the destination was silent. |
| The agent notices that its leader knows less (`LogWatch`) | A restarted agent remembers nothing, and a live one may not have heard the lost commit. It stays, for schedulers that come back with their memory, and now [begins an era](bugs/unnoticed-restore-runs-guest-twice.md). |
| The operator declares a restore | One that is not declared still runs a guest twice. |
| A scheduler that was repaired with no sound peer tells the first leader | That leader can die before it logs it, and the next knows nothing. |
| **The log holds the disks' generations** | Chosen. The restart rule already renews a generation at each start on an unproven disk. Any leader can compare, however many have died since. |

A reboot of most schedulers begins an era too, since nothing tells it from a restore. Its moves had stood still for the reboot anyway.
They begin again, and a guest that was stopped waits about 3 s more, for both agents to start over.

## What a doubt is

A new outcome would have had to be known everywhere that outcomes are. Taking every open move as committed would have reused the
existing doubt, but status and the events would then name the destination for guests that never left. So the attempt is aborted as
usual and carries a flag. Agents start over and give it to a `Witness`, which has no command but to look. That keeps `Source` and
`Destination` as they were, and lets a ruling turn an abort into a commit, since no agent has acted on either.

## Numbers

A separate name for the history in every cursor would have protected only readers that are rewritten. Skipping the numbers protects
those that pass an index, as the released manual tells them to. An era's number is the time in microseconds, so two restores of one backup differ, and it stays
below 2^53. A first era could begin there too, and a new cluster would then refuse its predecessor's indexes. But readers exist that count from 1,
so a new cluster is told apart only by `cursor`. Dropping all events at an era was simpler, and would have lost the night's record at each power cut.

## What is left

- A restore that leaves the marks as they were is noticed [only by the agents](bugs/unnoticed-restore-runs-guest-twice.md).
- A move that began after the backup, or under an earlier cluster, is unknown. Nothing resumes its stopped copy, and status warns against doing so.
