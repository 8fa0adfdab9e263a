# Planning with compression

## The problem

Compression alone gains nothing: five compressed moves at once take as long as five raw ones, since a stream's limit counts memory. More streams
must run. And a host with few cores compresses more slowly than it could send raw, so a busy guest may stop converging.

## The design

A move's `Needs` carry its `Compression`: the share left, and one core's speed on that guest and host. That makes one more factor in the
`CostModel`, and both hosts' cores two more resources of the `Allocator` (8483698). The number of streams follows from those, as before.
Three rules choose raw:

| rule | where |
| --- | --- |
| A guest is held ready raw if that gains on its writes for fewer bytes, or needs less throttling, alone or with its group. | `JointConvergence` |
| It still compresses round one, by the same test on a round of that size. | `CostModel.first` |
| A move goes raw while the links have had rate to spare for 0.2 s, if that is a tenth quicker. Its cores then start another move. | `Allocator.rawInstead` |

A guest's figures come from a sample, and then from its stream. With no sample it starts compressed on a raw lease, and is resized at its first report.

## The roofline

One stream carries the least of `stream_gbps`, its cores times their speed, and four times its destination's. At 250 MB/s a core, five cores fill
10 Gbps. The hall is bound by its links: `kestrel-real`'s memory leaves 0.4395, and `write-heavy-real`'s 0.5809.

`limit` in `bench/nights` adds what must be sent again. Each VM goes alone, at its top rate, in its quietest spell, and changes to raw after the
best round. What a source's cores cannot compress in the time goes raw, the least rewarding first. The limit is the time in which the links, ports and racks
can carry those bytes. It leaves out groups' waits, chatter, allowances (0.55%) and the destination's cores, so no night can reach it.

| site, at b795b4b, by the replay | limit | night | gap | throttle s | forecast after a survey |
| --- | ---: | ---: | ---: | ---: | ---: |
| `kestrel-real` | 0.4458 | 0.4530 | 1.6% | 4 | +0.2% |
| `write-heavy-real` | 0.6027 | 0.6287 | 4.3% | 473 | -1.6% |

The seven sites that do not compress changed by -0.0032 to +0.0004.

## Each rule by itself

At a16fa1e, on an eighth of `write-heavy-real` over one link of 30 Gbps, and on another eighth with 1 or 2 cores a host. Cells are the ratio and throttle
seconds. Runs that differ in nothing that matters vary by up to 0.008 here.

| | 2 to 8 cores | 1 or 2 cores |
| --- | --- | --- |
| **as built** | 0.679, 415 | 0.714, 190 |
| a guest that is held raw sends round one raw too | 0.689, 416 | 0.732, 94 |
| every guest catches up and stops raw | 0.715, 831 | 0.733, 246 |
| every guest stays compressed, and is throttled if it must be | 0.673, 634 | 0.659, 2,744 |

The last is the quickest, and was not taken: it throttles guests that would converge raw.

On 24 generated halls of 40 and 150 VMs (seeds from 71001), as the mean gap to the limit. The last two pairs are from an earlier build.

| rule | with | without |
| --- | ---: | ---: |
| raw on spare rate | 9.4% | 44.3% |
| also for a group's member that is catching up | 9.9% | 13.6% |
| hosts with few or no cores trade guests, as slow hosts do | 9.9% | 10.8% |

A second plan as soon as compression is sampled gained nothing there, and was removed. It came back (a16fa1e) for halls with narrow racks, where three nights
fell from 799, 659 and 2,277 s to 682, 591 and 2,184. Its first version also cancelled the plan with measured writes, as any early plan did.
Mending that, and giving small racks the guests that put most on the wire, took two halls from 29% and 26% over their limits to 7% and 6%.

## Trade-offs, modelled

[compression-stage.md](compression-stage.md) measures the real codec.

**Level against speed.** The same nights, with each compressible guest's share and speed scaled by the codec's measured figures.

| codec | share, speed | an eighth of `kestrel-real` | of `write-heavy-real` |
| --- | --- | --- | --- |
| lz4 | 1.45, 2.2 | 0.603, 0 | 0.775, 559 |
| zstd 1 | 1.06, 1.69 | 0.500, 0 | 0.688, 361 |
| **zstd 3** | 1, 1 | 0.484, 0 | 0.679, 415 |
| zstd 6 | 0.975, 0.23 | 0.490, 0 | 0.754, 2,146 |

I expected level 1 to win where cores are few. It does not, because the guests that need speed go raw.

**A raw final copy** is the third row under "Each rule by itself": 3% to 5% slower. A guest that is held ready raw needs 2.5 times the lease.

**Raw and compressed mixed in one stream**, by calculation: wire bytes over memory, each VM alone in its quietest spell.

| | one encoding a VM | changing between rounds | mixed at the best share |
| --- | ---: | ---: | ---: |
| `kestrel-real` | 0.4474 | 0.4458 | 0.4458 |
| `write-heavy-real` | 0.6241 | 0.6190 | 0.6189 |
| the same with 1 or 2 cores | 0.6556 | 0.6417 | 0.6409 |

So the planner does not plan a mix. It would help a small hall, whose cores idle while their only stream is raw.

**Only the changed blocks.** In one night of `write-heavy-real`, 55 guests were throttled, and all that they sent again was 0.48% of the wire's bytes.
That is the most that it could gain on them. All guests' resends were 9.3%.

## Where it misses

`bench/nights compressed --compressed-seeds 72001-72013`, run once at b795b4b, on halls of 600 to 9,000 VMs that nothing was tuned on:

| halls | gaps to the limit |
| --- | --- |
| 4 cores a host | 1.9, 2.7, 3.8, 3.8, 4.2, 4.3, 4.4% |
| 0 to 8 cores | 3.5, 4.5, 4.7, 8.7, 9.1, 11.0% |

Five of the 13 are within 4%. In the two worst the links are 99.4% full. Guests that go raw to destinations with no cores take 4.4% and 6.3% of the night,
and groups' resends 5.2% and 2.7%. The limit counts neither those cores nor groups' waits. Halls of under 600 VMs are further off, up to 30%, mostly for low-core hosts and large groups.

Just before 54b4efb, the reference halls with other cores and memory were 1.8% over (4 cores, poor memory), 3.4% (2 cores, good), 4.4% (1 core),
and for the write-heavy one 4.6% (8 cores, good) and 11% (1 or 2 cores). That build had the mates' price below, which costs about a point.

After a survey, the forecast was within 5% on 51 of 60 fresh halls with steady guests and links (seeds from 73001). The other nine, of 300 VMs or fewer,
ended 6% to 16% later than forecast. Those that were traced have hosts of one or two cores, or a narrow rack.

## Troubled halls

`bench/troubled --seeds 90001-90040 --with compressible,unlike-cores` emptied all 40 at 7e5c659, with nothing broken in the audit or the replay.
Seeds 90101 to 90500, with `stops-compressing` too, were all emptied at b795b4b, judged by the audit alone. The replay reads one row of
`lab/memory.csv` for each VM, so it cannot judge memory that changes.

## What gained nothing

| tried | result |
| --- | --- |
| choosing the encoding afresh in every round, with a price on throttling | within noise |
| pricing round one exactly, not by the ratio of its gains | within noise |
| charging a slow member for its mates' wait | generated halls 0.4 points better, the eighths 0.7 worse |
| staying compressed where a throttle is needed either way | 0.3 points, for twice the throttling |
| counting on raw in the critical path | 0.4 points worse; only the finish time in status does |
| laying a group's timetable at the speed of a member that went raw | 0.4 points worse |
| putting off busy guests whose quiet spells are unknown | 0.1 points |
| steering compressible guests away from hosts with no cores at first placement | within noise on six halls |
