# Running Ratis under the scheduler

The control layer proves leases and reads by seeing its own entry applied in its own term, and a commit
is inside every guest's pause. Most of what follows came from reading Ratis 3.3.0's source.

| problem | how it showed | what was done |
| --- | --- | --- |
| A busy leader that is cut off never steps down. Ratis checks for a majority only when its event queue has been idle for a whole timeout. | `PlainRatisIT` reads a stale value from one. | `Tenure` checks every 50 ms. |
| A client retries into later terms, and reorders on failure. | Source. | No client. One thread appends on the local server, the term is checked under Ratis's lock, and one dropped entry ends the term. |
| A leader's `matchIndex` never falls, so it does not repair a rewound follower. | Known beforehand. | The leader steps down and stands again at once: 90 ms in one test's log, against an election timeout. It stays leader, so clients need not move, and it [keeps its leases](restart-rule.md#what-a-repair-costs). |
| The appender can miss a wake-up and sleep until the next heartbeat. | Source; not seen in a run. | Its signal is a semaphore. |
| A snapshot from the leader is not synced before the log is dropped, and the log is understated while it loads. | Source; not seen in a run. | It is synced first, and the replica neither votes nor reports meanwhile. |
| gRPC's reconnection back-off grows to two minutes. | Source; not seen in a run. | Votes use the polls' connection, which is redialled with no back-off. |

## Large entries

One Ratis entry of 30 MB needs buffers of that size throughout, and holds up heartbeats behind it. That
was not built. Entries are cut into pieces of 256 KiB, and a piece left over from a fallen leader is
dropped. Committing 30 MiB caused no election in any run. It took 1.3 s with only the C1 compiler and
0.2 s with both, so schedulers should keep both.

## When to hold an election

Ratis's timer was set to 400 to 600 ms. A follower noticed a dead leader after one to two timeouts, and the same
timeout bounded a round of votes, a sync included. With five schedulers short of CPU under 990 agents, one killed
leader took 8.7 s and seven terms to replace.

| option | verdict |
| --- | --- |
| a longer timeout | Every failover pays for it, and 4 s must also cover a new leader's lease wait of 1.7 s. Not built. |
| change Ratis's timeout as load changes | It is read once, at the start. |
| double the wait after each new term | A wipe and a restart each cause a term, so a failover soon after would pass 4 s. Not built. |
| **our own timer, on the polls** | They can tell a dead leader from a slow one, measure how slow things are, and settle who stands first. |

`bench/log 5 0` runs five replicas beside 80 busy threads on two cores for a minute. One run each, on a busy machine:

| timer | new terms | commits | longest gap |
| --- | ---: | ---: | ---: |
| Ratis's, at 1c8692d | 6 | 58 | 46 s |
| ours, at df3aac7 | 0 | 512 | 13.5 s |

The second row also has the fix under [Two cores](#two-cores).

Ratis's public call to start an election refuses a log that does not end in the present term, so a private method
is called by reflection. An upgrade that removes it fails every test at once. Ratis's own timer stays, at 5 to 6 s.

The outside checker then found two faults. A leader that stood again to repair a wiped replica did so over a stopped
guest, which overstayed; it now stops no more guests and waits for that one. And a new leader stepped down after 1 s
while its followers were busy catching up; until its first commit it now gets 4 s.

## What failed

A poll that timed out after 1 s at first dropped its connection, to get past dead TCP connections. With
three replicas pinned to two cores of a machine at a load of 100, no handshake finished within a second,
and the cluster never formed. A connection now gets 4 s in the same state before it is dropped.

One benchmark run stalled for good after its leader was killed. Until a replica has a snapshot,
Ratis lists the snapshot folder at every append, and it throws if the first one appears meanwhile. An
append that throws is never counted as finished, and a follower with an unfinished append never times
out. That follower had the longer log, so it would neither stand nor vote for the other. The latest
snapshot is now kept in memory. Any exception would do the same to Ratis's timer, though not to
ours, and `ReplicatedLogIT` injects one.

## A fallen leader that did not catch up

`bench/log` timed out after a kill in two of six runs on 16 quiet cores, and in every run on two. Those runs
kept no logs, so the kill rounds were looped on six cores of a busy machine, with Ratis's log on. Two of 17
rounds timed out, at 500 entries a second and a snapshot every 6,000.

A killed leader holds entries that nobody else got, and its successor must search back for where their logs
agree. Ratis steps back one entry at a time, and sleeps 100 ms after each refusal. It also goes on sending later
entries, and their refusal puts the search back at the end of the follower's log. One search took 22 s over 10
entries. Meanwhile the others commit, but with no replica to spare. A snapshot ends the search only once the
leader has dropped the log file that it is in, so tests with frequent snapshots never saw it.

| option | verdict |
| --- | --- |
| resume from the follower's commit index | One step. But that index is as old as its snapshot after a restart, so it could be sent a snapshot that is behind its log. Not built. |
| send nothing ahead of an answer, and double the stride | a27128e. No timeout in 34 of those rounds. On two cores it still stepped by one: Ratis forgets the appends in flight at each refusal, so with two in flight no answer was matched to its request. |
| **the same, remembering where the appends began** | On two cores, a search over 2,641 entries took 4 s from the first refusal, and 4 of 4 kill rounds passed. |

So the failures on two cores were not overload alone. Overload leaves thousands of such entries, and the search
could not pass them in 30 s. `RecoveryIT` keeps the case, and times out with Ratis's own search.

That the quiet runs failed this way is likely, but not shown. One more round, at a load of 200 to 400, elected no
leader in 30 s. Polls were missing their 1 s deadline then, and it was not looked into further.

## A follower that lost acknowledged entries

Ratis's source suggested two narrow windows around a snapshot's install, which no run had hit. They were taken to
leave a follower stuck at worst. That guess was wrong. `FollowerIT` plays the other replicas to one real follower,
message by message, with its disk held. All seven of its cases failed, and two have nothing to do with snapshots:

| case | what Ratis did |
| --- | --- |
| a new leader's entry arrives while the old leader's, at the same index, is being written | Took it for a repeat, acknowledged it, and **applied the old one**. |
| a vote is asked for while an append is queued | Voted for a log without that entry, **and then acknowledged the entry**. |
| a snapshot arrives while writes are queued | Dropped the writes, and took no append after it. |
| a snapshot arrives over a longer log that never committed | Kept that log, and voted by it. |
| a snapshot arrives whose end the log already holds | Took no append after it. |
| a kill after the snapshot is in place, before the log is dropped | Voted by the old log, for a candidate that lacked committed entries. |
| a kill between moving the old snapshot out and the new one in | Started with neither, and applied nothing. |

The first three have one cause: Ratis checks a message under its lock, and writes later.

| option | verdict |
| --- | --- |
| turn off its queue of appends | Narrows the first two, but the write is still outside the lock. |
| check the term again before an acknowledgement leaves | Closes the second alone. |
| **one message at a time, to the disk** | Closes the kind. Ratis's queue already waited for each sync, so it costs no batching. |

Before an install, a log that holds the snapshot's end is committed up to there instead, and any other is cut short
of it. For the kills, a note is published in the same rename as the snapshot, and a start deletes the log that it
covers. The tests stage those two kills by putting the files as a kill would leave them.

## A sound disk that was reported as failed

Once, at a first start on crowded cores, a replica stopped with "term 1 could not be written". The check compared Ratis's term with its term file under the server's lock, on the belief that Ratis
changes both under that lock. In 3.3.0 the election thread locks an adapter of the server instead (RATIS-2761). An election that `Succession` starts is not affected in its first round,
because the caller holds the right lock. One that Ratis's own timer starts is, and that timer fires only when a start takes several seconds. The check can then run during the sync.
This was found by reading the source, since the one log of the failure shows only the message.

The same missing lock lets an election's write overlap a vote's, in one temporary file, or follow it with an older term.

| option | why not, or why |
| --- | --- |
| Upgrade Ratis. | No release has the fix. 3.3.1 does not. |
| Stop only if the term stays unwritten for some seconds. | A slow disk would stop a replica, and the writes could still overlap. |
| Refuse every pre-vote, so that Ratis's timer never raises the term. | It removes the fallback behind `Succession`, and misses later rounds of an election. |
| **Put `TermFile` between Ratis and the file.** | Chosen. Writes take turns, and none takes back a term or a vote. The check writes a missing term itself, and stops the replica once any write has failed. It costs one more private field that is set by reflection. |

`RecoveryIT` raises the term as the election thread does, which stopped the replica before. Its test of a term file that cannot be written is unchanged.

## Two cores

At 500 entries a second on two cores, 200 bytes took a median of 6.7 s to commit. That had been put down to overload.
But Ratis tells a follower of each commit at every wake-up, with no limit on those in flight, and the entries queued
behind that news. With the news held back until the last message is answered, and two appends in flight for eight,
the median was 72 ms. The two changes were not measured apart.

## The log's bounds

| item | value |
| --- | --- |
| on disk | `--data DIR/ID/`: log files of 2 MiB, the last two snapshots, its `identity`, and who is `revoked` |
| format | protobuf with a version: 4 is written, and 1 to 3 are read too. A scheduler that meets a later version stops |
| a snapshot | every 2,000 entries, or one entry for each KiB of the last snapshot if that is more, or every 64 MiB |
| the largest entry | 272 MiB. It is replicated in pieces of 256 KiB, so that other entries can pass it. Of later files with 1,000 VMs or more, only the rows that differ are logged |
| waiting to commit | 50,000 entries or 816 MiB; past that the leader steps down |

No wait in the log is without an end. A leader sends again what is unacknowledged, and dials again a follower that
answers polls but not appends. A scheduler that applies nothing for 60 s while entries are committed exits. Its standard
error is queued, so that a hung disk holds up no thread that logs.

A Raft message may have 8 MiB. A frame to or from an agent may have 1 MiB, and 4 MiB may wait to be sent; past either, the
connection closes. Once 2,048 of their events wait for the decision loop, agents are read no further.
