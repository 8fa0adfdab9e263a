# Status at 90,000 VMs

A status must show every committed switchover, so it waits behind a log entry and is read on the
leader's one thread. That thread also renews leases that last 1.5 s. So from the start it only copies
references to immutable records, and the counting is done on the request's thread. Callers that wait
together share one copy, but never one that began before they asked.

`bench/api` at 97,500 VMs and 6,761 hosts, with a flight recording of the schedulers:

| design | median ms, 1 and 8 clients | CPU samples in counting | in copying, on the loop |
| --- | --- | ---: | ---: |
| a pass over every record (before e31864f) | 175, 458 | 16,330 | 1,523 |
| flat arrays that follow the changed records; hosts and forecast kept 200 ms | 55, 84 | 2,982 | 987 |

The machine was shared, at a load of 80 to 100 for the first row and 30 to 50 for the second. The sample
counts say more than the times do. Two later steps are unmeasured: hosts' VM counts moved off the loop (a third of
its remaining samples), and one queue now serves all hosts that answer.

The guess was that a plain pass would take under 10 ms. It chased several pointers for each VM, and wrote
a sentence for each one on a silent host. On the loop the cost was expected in the 97,500 references, and
was mostly in the look-ups for 6,761 hosts.

Counters kept inside the ledger were not built. They would make status constant in time, but each rule of
what "moved" or "waiting" means would then be written twice. A seeded test holds the arrays to a fresh count.

The first benchmark let the evacuation start with agents that never answer a move. The dispatcher then
admitted most of the hall, and the figures were of thousands of stalled attempts. It now holds the start.

[ten-times](ten-times.md) goes on from here, with moves under way.

## Behind an inventory

Among surveys of 90,000 VMs, status took up to 0.75 s. An inventory is 9 MB, and the entry that proves a read stood behind all of it.
The loop then carried 90,000 records over to the new fleet, and the next status read every one of them again.

| option | verdict |
| --- | --- |
| prove reads without the log | Leases and commits would still wait, and it is a second proof to get right. Not built. |
| log only what differs from the last inventory | Nothing gained for the first, or after a reordering. Not built. |
| inventory parts as ledger entries | Half an inventory would be state for snapshots to hold. Not built. |
| **pieces that other entries pass** (83f2c3b) | The ledger sees one entry, as before. A snapshot waits until no entry is part way, and a new term drops the pieces. |
| **reuse unchanged records, found before logging** (173119b) | The loop compares references, and so does the next status. Stale records only cost time. |

With both, p99 among surveys went from 295-732 ms to 89-126 ms in three runs each; they were not measured apart. One piece is in
flight at a time, and a survey took 0.15 s longer. An `evacuate` took about 0.5 s longer, but has also gained a check of fit on the leader.

That still missed the aim of 50 ms. A profile with no agents, on four busy cores, had the loop's share of a survey in the review of every declared
group and in the hosts' facts, with young collections of 20 to 60 ms as the new fleet was built. The first two were then trimmed.

A second profile of that kind put four fifths of applying an inventory in the review of groups, and its many collections suggested
that only less garbage would do. Both misled. Groups now count their members in each hall, and the inventories are compared before
the entry is logged, yet p99 only came to 71-83 ms.

Timing each stage of the slow reads, with the agents there, showed one slow read for each survey: the first after it. It spent 7 to
35 ms on the loop while the hosts' facts were rebuilt, and about as long again on its own thread, which made 10,000 rows. Collections
took 12 ms at the median, and eight collector threads did no better than the default. So facts and rows now outlast a survey that
keeps the hosts' names, racks and order, and unchanged hosts are known by reference (5fe5ab6). p99 went from 89-130 ms to 42-45 ms.

The benchmark's surveys are of that kind. One that adds a VM or a host still rebuilds the tables, since they are kept by place.

## Cold code

A leader's first 15 s of reads had a p99 of 54 to 88 ms on separate machines. The leader could read for itself once elected, but
that adds work just when it is busiest. Instead every replica makes statuses from its own ledger, with guessed steps for the moves.
On one large machine p99 went from 33-56 ms to 26-32 ms, and the slowest read from 62-99 ms to 36-50 ms. The old code met the aim there in two runs
of three, so this is weaker evidence than a rerun on separate machines would be.

## Finding the leader

A short timeout passes a frozen leader quickly, but would also give up on a live one that is taking a
large inventory: 2.5 to 3 s at this size. The client instead leaves the request open and asks the next
scheduler after 300 ms. Commands carry an id, so two copies are harmless. Status came back 0.9 to 1.9 s
after a leader was frozen and 0.7 to 3.0 s after one was killed, election included (three runs each, same machine).

## Counters from Prometheus

`rate()` is stamped with the time of the query, however old its samples are. So the scheduler asks for raw
samples and for `time()`, and compares only the server's own clock. Against Prometheus 2.42 scraping the lab's
links every 30 s, ages ran from 5 to 28 s and the tenants' loads came out as set.

## The check that a hall fits

It takes 1.1 to 1.6 s at 9,000 VMs, nearly all of it one plan. The plan rehearsed both ends of its range, which the API never
shows, and bb3e486 leaves them out. In a fresh JVM with no guest measured, that took the planning from 1.25 to 1.01 s (medians
of five). `bench/api` did not show it: 1.14 s before and 1.12 s after, as medians of three on five busy cores, with the slowest run
after, at 1.35 s.

## At 100,000 VMs

The aim was a 99th percentile of 25 ms for `status` and `why`. **It was missed, and the changes below did not measurably move it.**

`REGION=100000,1800 PHASE_S=12 bench/ten-times --region 9000` ran on ten cores of a machine whose other cores ran labs. The commits took turns three times. Each figure is of 120 reads, so it is the second slowest.
The newer commit also had the run of the last column beside it, and so a busier machine.

| ms | 6fdf9746 | 5ff8478b | the same with `EMPTY_HOSTS=400`, on eight cores |
| --- | --- | --- | --- |
| `status`, first 12 s of the evacuation, p99 | 82, 144, 88 | 135, 117, 212 | 216, 352, 458 |
| `status`, next 12 s, p99 | 79, 59, 69 | 71, 100, 122 | 116, 100, 86 |
| its median | 26, 29, 29 | 26, 35, 31 | 41, 48, 51 |
| `why`, first 12 s, p99 | 80, 108, 89 | 93, 123, 150 | 133, 97, 103 |
| `why`, next 12 s, p99 | 56, 48, 53 | 40, 47, 66 | 57, 68, 80 |
| `/v1/racks`, slowest of three | | 45, 67, 43 | 66, 57, 87 |
| `/v1/fleet/hosts`, the same | | 90, 101, 95 | 103, 94, 97 |
| `/v1/fleet/vms`, the same | | 776, 771, 792 | |

So fresh evidence from 400 empty hosts adds about 15 to 20 ms to a read. These hypervisors list at once, and a real one adds its own time.

Timers around each stage showed where a status spends its time. The ranges are over the three runs.

| stage | median, ms | 98th percentile, ms |
| --- | --- | --- |
| waiting for the decision thread | 0.1 | 15 to 19 |
| the proof, and a second wait for that thread | 5 to 6 | 18 to 30 |
| copying, on that thread | 4 to 5 | 8 to 12 |
| counting, on the request's thread | 8 to 9 | 18 to 21 |

Young collections took 3 to 34 ms, and are part of those figures. The guess had been that the copy was the cost. But the two waits alone pass the aim, so no cheaper copy could have met it.

| option | verdict |
| --- | --- |
| Publish a view after every turn, and prove leadership by heartbeats, off the decision thread | A read must show all that has committed, and only that thread applies entries. Followers tell agents of a commit before the leader has applied it, so the wait cannot be skipped. This would save one wait of two, for a second proof to get right and a copy in every turn. Not built. |
| Answer from a view that is up to 100 ms old | It would meet the aim, and break the promise `durable`. Not built. |
| Apply the log a second time, on a readers' thread | It removes both waits for all that the ledger holds, at the cost of a third ledger. Rates, reasons and listings would have to be published by the leader and might lag. This is the design to try next. |
| Gather evidence on racks only for reads that show it, and only on hosts that are vacant or serve disks | Kept. In a profile, evidence was 101 of the 355 samples that reads took on the decision thread, and `why` never needed it. |
| Keep hosts' facts by name, so that a survey that adds a host rereads only that one | Kept, from the same profile. It was not timed. |
| Make a status a few times a second while nobody polls | Kept. A read costs what has changed since the last one, so the first after a quiet spell paid for everything. With 100,000 VMs and no agents, on four crowded cores, a restarted scheduler's first status 5 s after it began to lead took 1.8, 3.2 and 1.4 s at 6fdf9746, and 0.21, 0.23 and 0.20 s now. |

Nothing here was timed at 1,000,000 VMs.

## Reads that swept the hosts

At 1,000,000 VMs, single reads took 0.2 to 1 s after a burst of new guests and after failovers. Profiles of that state named three causes, and one at 100,000 VMs a fourth.

| cause | share of the decision thread | change |
| --- | --- | --- |
| Every read ran the whole `ListingCheck.compare` for each host that had a new guest | 26 to 43% | A read looks only at the guests that the ledger does not have on that host, and at paused ones. Both callers share `ListingCheck.newcomers`. |
| `WarmReads` left its time on the decision thread out of its rest | 14 to 18% | It counts that, and the wait for the thread. |
| `Launcher.isShutOutByOthers` counted all groups for each unit | 14 to 19% | It counts once for each kind of unit, until one starts. |
| Every read of racks went over all agents for shut-off definitions | 13%, at 100,000 VMs | The ledger lists the hosts that have any. |

`KeptHostFactsTest` holds the first to a fresh reading, and found [a stray that was never shown](bugs/second-copy-booted-during-a-move-is-not-shown.md). No test counts the work of these four, and they were not timed one by one.

**The aim of 25 ms at 100,000 VMs is still missed, and these changes did not move it.** `REGION=100000,1800 PHASE_S=12 bench/ten-times --region` ran on 22 idle cores, three times each in turn.

| `status`, ms | 039c8988 | a5c98834 |
| --- | --- | --- |
| first 12 s, p99 | 185, 115, 118 | 181, 154, 104 |
| next 12 s, p99 | 94, 79, 56 | 71, 76, 90 |
| next 12 s, median | 36, 32, 26 | 29, 31, 28 |

The median alone is past the aim. A recording of 20 s on four crowded cores shows what stands in the way:

- The decision thread was busy for 38% of the time, and a read waits for it twice. It had 24 stretches of work of 20 to 64 ms. The longest adopted a plan and counted its queue, and most others were listings to check, or a look along the lines of 25 drains.
- The collector stopped the leader 36 times, for 5 to 21 ms. That is 2% of the time, so it falls within the slowest 1% of reads.
- The request's own thread has no one large cost. A fifth is the tally of VMs, a third the rows of the drains, and a sixth the JSON.

So no cheaper read can meet the aim. Reads would need a ledger and a thread of their own, and a collector that pauses less. Without drains and churn, and with few landings, `bench/operators` had a median of 18 ms and a p99 of 45 ms on two cores.
