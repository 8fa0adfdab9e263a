# Sick leaders and silent destinations

## The problem

A crash costs 2 to 3 s. But in model-run stress tests of 7eb84657, a leader whose disk stalled for 0.3 s every 8 s stopped all switchovers for as long as that lasted.
So did one that had a tenth of a CPU, or that had lost one hall's agents. Each time two healthy followers watched. A dead destination cost up to 95 s.

## Who leads

| option | why not, or why |
| --- | --- |
| The leader steps down when its own commits are slow. | Commits also wait for followers and for the network. If all are slow, the lead circles and each turn costs a second. |
| Compare the decision threads' delays. | A leader's thread always has more to do than a follower's, so any follower looks better until it leads. |
| **Every replica measures the same three things, and tells the others in its polls.** | Chosen. Followers sync the same entries, run the same timer, and hear the same agents, so the figures can be compared. |

`Vitals` counts slow syncs, the lateness of the 50 ms tick, and connected agents. `Handover` compares them. The existing `DiskLag` stays, since it answers
within a second to a disk that is slow all the time, and needs nothing from followers of an older release.

Three traps were met in the design:

- When a rack dies, the leader's count of agents falls at once, while a follower's last report is up to a second old. So a leader that seems outdone polls without pause, and decides only on fresh reports.
- After the leader steps down, the usual election would pick the lowest id, which may be as sick. A replica that another clearly outdoes now stands last.
  A difference of one agent does not count there, or an ordinary failover would wait 1.6 s whenever the replica with the longest log lacked one.
- If leading itself is what starves a replica, each leader would hand over in turn. The time for which it is then passed over doubles, up to 16 minutes.

A fourth was found on real processes. After a spell in which every disk was slow, a scheduler was replaced, and the leader handed over to the newcomer: it had stalled 33 times in 30 s, and the newcomer once,
because it had not run during the spell. Stalls are now compared only over the time for which both replicas have run.

A fifth: with every sync on every replica taking 80 ms, the lead changed three times in a minute. `Vitals` timed how long an entry waited. A leader's entries arrive during a sync and wait for two,
while a follower takes one batch at a time, so equal disks crossed the 100 ms threshold only on whoever led. It now times single syncs. In the same case the lead then stayed where it was.
About 20 s of the links' time are still lost there, because `LogSpeed` on purpose lets no guest stop until a slower log has lasted two spans of 8 s.

A sixth: with five schedulers that each ran for 30 ms in every 100, the leader handed over once in each of two runs, for 3 or 4 stalls of its disk. The likely cause is that its log's thread waited for the CPU, so a tick that comes late no longer counts as waiting for the disk.

Ratis's own transfer of leadership was not used, because elections here are started by `Succession` and checked by the restart rule.

One evacuation of 48 stand-in guests on real processes, with the fault held for 60 s. The machine was crowded, and each figure is one run.
"Idle" is the time from the fault to the last landing in which the links carried nothing new.

| fault | idle s | beyond no fault | at 7eb84657 | longest pause, ms |
| --- | ---: | ---: | --- | ---: |
| none | 4.8 | | | 170 |
| the leader's disk stalls for 0.3 s every 8 s | 4.9 | 0 | all, from the third stall | 150 |
| the leader hears one hall's agents no more | 8.8 | 4 | all | 120 |
| the leader has a tenth of a CPU | 3.5 | 0 | all, in most runs | 90 |

The lost agents cost most, because a connection counts as alive until it has been silent for 5 s.

## Silent destinations

An attempt waited 30 s for a silent agent and 45 s for an unanswered stream, whatever it had sent. Each guest that was planned for that host found out by itself.
And every new plan restarted a queued VM's wait, so commands could keep it waiting for ever.

`SilentDestinations` applies the rule of renting against buying: wait as long as sending the memory again would take, and then go elsewhere. That is never worse than twice the best choice.
It blames a destination only on evidence: its agent is gone and its stream is unanswered, or its stream is unanswered while another between the same halls gets through.

In the same test as above, with commands arriving throughout, one run each:

| fault | idle s | at 7eb84657, s lost | longest pause, ms |
| --- | ---: | ---: | ---: |
| a rack of destinations dies | 1.6 | 95 | 120 |
| one destination's migration port is dead | 2.2 | 76 | 120 |

Two first attempts failed:

- It asked the ledger whether another host could take the VM. The answer is always no while the VM has a live attempt, so the rule never fired. It now asks the plan's books.
- It ended attempts to a host that had lost the schedulers but still answered its stream. That stream is the evidence by which `resolve --host-off` refuses to take a live host as off, and `DoubtTest` caught the loss.

## Old against new, on an idle machine

The same test, with 01ca5cef and 88cccf63 taking turns three times on 32 cores, and five cases side by side on six cores each. Cells are the idle seconds of each run.

| fault, held for 60 s | 01ca5cef | 88cccf63 | most lost beyond the same turn's run with no fault | aim |
| --- | --- | --- | ---: | ---: |
| none | 35.7, 2.1, 1.6 | 3.2, 1.4, 1.7 | | |
| the leader's disk stalls for 0.3 s every 8 s | timed out, 38.9, 37.7 | 5.6, 2.6, 4.4 | 2.7 | 20 |
| the leader hears one hall's agents no more | no set-up, 65.3, 63.4 | 9.1, 8.6, 9.6 | 7.9 | 8 |
| the leader has a tenth of a CPU | no set-up, 22.8, 11.1 | 6.5, 4.3, 5.6 | 3.9 | 8 |
| one destination's migration port is dead | timed out, 77.8, 81.8 | 4.7, 2.5, 3.3 | 1.6 | 10 |

The machine's host took much of the CPU during the older commit's first turn, so that turn says nothing of its code. No pause of the newer commit passed 280 ms.
These runs' records were not audited. The lost agents meet their aim with no room to spare.

Three later runs of 0a6a8ed1, on four cores each, left out the two cases that drop packets:

| fault | idle s | most lost beyond the same turn's run with no fault | aim |
| --- | --- | ---: | ---: |
| none | 1.4, 1.5, 4.7 | | |
| the leader's disk stalls for 0.3 s every 8 s | 2.9, 2.8, 6.5 | 1.8 | 20 |
| the leader has a tenth of a CPU | 5.0, 4.4, 9.2 | 4.5 | 8 |
| a rack of destinations dies | 1.4, 2.5, 3.7 | 3.3, with the memory that was sent again | 10 |

## Floods

With 64 readers and 16 writers that never wait, the links idled for 37 s of 60, and no guest landed for 34 s. The machine was crowded and the clients shared its cores, so that run did not show the cause.
[api-floods](api-floods.md) goes on from here.

## Timing a switchover from its reported stop

55d9c7c5 timed a lone guest's switchover from its reported stop and not from the order, since a starved source obeys late. With all agents at 10% of a CPU, three runs landed 2, 6 and 5 guests with it,
and 3, 4 and 5 without. Pauses over their limit rose from 1 to 3. It gained nothing there, so it was removed.
Without it, two simulated halls with downtime limits of 16 and 17 ms took 18% and 25% longer than their plans, and `PlanAndNightTest.switchoversThatWillBeGivenUpAreForecast` failed.
That test passed before 55d9c7c5, so another change since then probably costs such switchovers time, which this one hides. That was not traced, and the rule was put back.
