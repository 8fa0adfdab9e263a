# An identity for clusters and disks

Two faults lost acknowledged commands with every check passed: [a disk of an earlier
cluster](bugs/disk-of-earlier-cluster-overwrites-log.md), and [a machine that an id had
left](bugs/old-machine-of-a-moved-scheduler-loses-writes.md). Both need something that the log's terms and indexes do
not say. It has to be known before any vote, and existing folders have to gain it in a rolling upgrade.

Only the chosen design was built. The others were rejected by the arguments given, and have no numbers.

## Which cluster

| option | why not |
| --- | --- |
| Ratis's group id | It names the folder, so existing folders would be orphaned. |
| a hash of the cluster file | It repeats after a wipe, which is the very case. |
| a random id in the log | A replica learns it by applying entries, after it has voted. It also needs a new format of entries and snapshots. |
| a random id chosen by the first leader, outside the log | A leader that dies before telling anyone comes back as a stranger to its own cluster. |
| the least of the disks' random numbers | A wiped disk can bring a lesser one while half the cluster has settled. |

Chosen: each disk draws a number, and takes in the numbers of all that it meets. Once it has one from every member it is
**sealed**, and a disk that shares none is a stranger. The sets only grow, so the order of meetings does not matter and
no agreement is needed. An empty disk takes the set of the first peer that has entries, and drops it if it starts empty
again or [all the others do](bugs/new-cluster-inherits-old-identity.md).

Waiting for every member, and not a majority, is what makes the upgrade need no step: no member can be left without a
number. The price is that a cluster with a dead member is not protected until that one is back or replaced, and that a
backup from before the upgrade is refused afterwards, since nothing tells it from a trial's.

A stranger exits only when a majority of sealed, caught-up members is of another cluster. It deletes nothing: its cluster
file may be the mistake.

## Which disk

Each start that the mark does not prove takes a higher **generation**. The restart rule already asks both others of
three, or three others of five; now their reports count only once they have stored that generation. Any majority that
holds the old disk then holds one of them.

That one must also stop the election. A first draft had each voter check only the candidate's disk and its own. Among
five, a candidate that had heard nothing could then count the old disk and a voter that knew better. So a voter refuses
a candidate whose table lacks anything of its own, and a candidate shows one table throughout an election. Appends need
no such rule, since a leader of a later term was elected under it, and refusing them would stall commits during each
repair.

Two live processes with one id would take it from each other for ever. So a scheduler takes a member's new
generation only from an answer at that member's address. A first version also took it from an incoming poll while
nothing answered there, which [let an old machine in at any restart](bugs/old-machine-stops-a-sound-majority.md).

The lineage travels in a spare field of each Ratis request. Judging a peer by its last poll would have been simpler, and
wrong for a peer that had restarted on another disk since.

`model/restart.pml` does not model generations. They only add conditions to the rule that it checks.
