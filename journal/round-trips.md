# Long paths and slow hosts

## The problem

On separate machines 2427b3e's links carried 55% of their budget with the halls 10 ms apart, and under a quarter at 30 ms. Slow
hosts used 38% of their leases and kept them. None of this showed on loopback, so the first step was to make it show: 60d1469
delays the lab's relays and the simulator's lanes and messages, and adds the `slow` fault. The lab then carried 65% at 10 ms.

## What a lane can carry

Take a lane with a rate r, an allowance of r × W, frames that take F to pay for, and a round trip R. Tokens and unanswered bytes share the
allowance, so a frame holds its part of it for F + R, and the lane carries W / (R + F) of its lease. Frames were half of the allowance, and W stopped at 17 ms:

| R | the lane's limit at W = 17 ms | at 10 ms, where it began |
| --- | ---: | ---: |
| 10 ms | 92% | 67% |
| 30 ms | 44% | 29% |

That is most of why a lane seemed to move half a window each round trip. A frame may also take all the tokens there are, which makes F as long as W, and both ends
let an answer wait for a pump's tick. Neither was measured by itself.

The budget pays for W, so a link can carry at most 1 / (1 + R + margin). Each handover then idles a stream's rate for the confirmation's
round trip and the leader's. A move of `kestrel` lasts 15 s, and 1.5 s when shrunk ten times:

| R | allowances, with a margin of 5 ms | and handovers, unshrunk | shrunk ten times |
| --- | ---: | ---: | ---: |
| 2 ms | 99.3% | 99.2% | 98.5% |
| 10 ms | 98.5% | 98.3% | 96.7% |
| 30 ms | 96.6% | 96.2% | 92.3% |
| 50 ms | 94.8% | 94.1% | 88.0% |

## Each change by itself

`simulate --shrink 10` of `bench/cut-site kestrel --hosts 60`, with no tenants: 893 VMs on four links. A cell is the last row of
`bench/link-time`, the share of the budget carried from 15 to 75% of the night, and then the ratio.

| | 0 ms | 2 ms | 10 ms | 30 ms | 50 ms |
| --- | --- | --- | --- | --- | --- |
| 60d1469 | 99.1, 1.053 | 98.5, 1.058 | 88.2, 1.203 | 42.7, 2.847 | 31.0, 7.019 |
| the window is the least measured round trip and a margin, and frames are half of the margin (71b6834) | 99.1, 1.053 | 98.5, 1.062 | 95.7, 1.091 | 92.0, 1.144 | 87.5, 1.212 |
| the stop leads by the leader's round trip, and a drained allowance is reported at once (653cc82) | 99.1, 1.052 | 98.6, 1.057 | 96.6, 1.080 | 92.6, 1.131 | 88.3, 1.188 |

The first row left 3 and 68 VMs behind at 30 and 50 ms. The last is at the limit above. It lengthened the median pause by about 10 ms, since the stream no longer runs dry before the stop.

The lab ran on four cores of a busy virtual machine, so it had one link and 87 VMs, at a scale of 256. It spares 1% there, and `simulate` does not.

| R | lab | `simulate` | the machine |
| --- | ---: | ---: | --- |
| 30 ms, at 653cc82 | 90.6% | 93.2% | 70% idle |
| 2 ms, at ae17ac6 | 92.3% | 98.5% | about 15% of its time stolen |
| 10 ms, at ae17ac6 | 91.0% | 96.9% | the same |

With no round trip, 66e49a3 was simulated as it is and with all of these changes' effects cut out. On nine reference sites the ratio rose by
0.0016 at most (`six-hundred`; 0.0013 on `write-heavy`), and `kestrel` stayed at 1.0393.

## Handovers, on paper

| option | verdict, on paper |
| --- | --- |
| give the rate on once the last byte is sent | Both moves' allowances then count for a second, which costs as much as the gap. It gains only above one handover a second on each link, and leaves no rate to resend a stalled frame. |
| lower one lease and raise the other at a set time | With no clocks compared, each end of that time is uncertain by half of the leader's round trip. The gap is the same. |
| lease the end of a move in bytes | Those bytes may be sent late, beside the next move's rate, so they are an allowance. |
| charge only for the margin, as bytes cannot be answered in under R | It would save 0.1% a millisecond, and let handovers overlap. But a route that became shorter would break the budget. |

Every safe way pays for the overlap what the gap cost. An unshrunk night loses 0.4% to handovers at 30 ms.

## The margin pays for part of a handover

The first row overlooked that a source which has sent its last byte no longer needs its margin. It now gives up seven eighths of its rate and of
that margin at once, and the next move starts on them with part of its allowance (611b033). The sum of the allowances does not rise, so the overlap is free, and it
is as long as the margin. The eighth that stays is for resending a lost frame. Members of groups keep theirs, since a report and a grant more for each would fall in the pause.

The same commit lets four lanes share the trickle on which they open ahead. One at a time, at 30 ms, did not keep up with five moves a second.

| the 893 VMs, shrunk ten times, simulated | 2 ms | 10 ms | 30 ms |
| --- | --- | --- | --- |
| before | 98.5, 1.056 | 96.5, 1.078 | 92.2, 1.128 |
| with both | 98.7, 1.054 | 96.9, 1.074 | 92.8, 1.123 |

The simulator's margin is 5 ms, and real ones were 10 to 17. On separate machines at 30 ms, leases lost after a stream's end fell from 1.3% of the budget to 0.3%, and those
lost to lanes still opening from 0.85% to 0.12%. The first of each pair is from smaller machines.

So a handover **still idles** for the leader's round trip to the sources, and for what the path's round trip has beyond the margin. The first cannot go without comparing clocks,
and is small while the leader stands in the hall that is emptied. The second could be borrowed, and paid back within the second unless the old move's answers came on time. That needs
leases that end early by default, for about 0.1% of an unshrunk night at 30 ms. It was not built.

## Where the budget goes on separate machines

`kestrel` ran at 611b033 as in [across-machines](across-machines.md#thirteen-machines-after-the-switchovers-path-was-cleared), with the leader in the hall that was emptied, and was stopped
after 15 minutes with no audit. Counters were patched into the leader's book and the buckets. The last column is 1,490 of its VMs on two 8-core machines, with every fourth source at a third
of its speed. Its links' records were lost, so it goes by what the sources sent.

| % of the budget | 2 ms | 10 ms | 30 ms | 10 ms, lossy | slow hosts |
| --- | ---: | ---: | ---: | ---: | ---: |
| seconds measured | 305 | 68 | 68 | 88 | 195 |
| the margin, ms | 10.5 | 13.6 | 17.2 | 31.9 | 6.8 |
| spared for the lab's relays | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 |
| allowances, at their mean | 1.2 | 2.3 | 4.4 | 4.1 | 0.8 |
| their peaks, and making way for bursts | 0.3 | 0.5 | 0.7 | 1.4 | 0.2 |
| kept for dialling, and unused | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 |
| waiting for a lower rate to be confirmed | 0.6 | 0.7 | 0.9 | 0.5 | 0.8 |
| forgone: late answers | 0.4 | 0.6 | 1.4 | 2.7 | 1.1 |
| forgone: a late pump or hypervisor | 0.3 | 0.1 | 1.1 | 0.4 | 2.3 |
| forgone: at a stream's start and end, and owed | 0.6 | 0.5 | 1.1 | 0.6 | 0.5 |
| the remainder, mostly grants and reports on their way | 0.3 | 0.1 | 0.7 | 1.5 | -0.1 |
| **carried** | **95.1** | **94.0** | **88.6** | **87.7** | **93.3** |
| before these changes | 94.9 | 93.7 | 86.9 | 88.6 | |
| the aim | 97 | 95 | 90 | | 95 |

All four aims are **missed**. At 2 ms, what the lab spares and what the promise needs for allowances leave 97.5% before any byte is late or any rate changes hands.
Under loss none of 371 switchovers was aborted.

The margin is set by the hosts' stalls, and it is one for all lanes. Builds without the early handover, on 4-core machines with 33 to 50 cold agents each, had margins of 20 to 39 ms, and
carried 92 to 93% at 2 ms and 80 to 85% at 30. In the whole hall one source machine began to forgo 17% of its leases, where the others forwent 1%. The margin rose
to 32 ms for everyone and the links carried 86.6% at 2 ms. A margin for each host would confine that, and was not built.

| option | verdict |
| --- | --- |
| start the next move's hypervisor ahead of its rate | Not built. Streams that had yet to start lost 0.04 to 0.13%, since the bucket keeps those tokens. |
| an exact sliding second for each lane | On paper, a lane of one or two seconds then owes its worst stall when it closes, as it does now. |
| lease again what lanes report unused | On paper it recovers a third of what is forgone, with leases of half a second. |
| spare nothing | Not tried. A stalled relay would leave `budget` unknown. |

The whole hall was not run to its end again. With 95.1% for 95.2%, its ratio should still be about 1.089.

## Plans

A plan now counts the round trip (291bf30): a link gives at most its budget over 1 + R, each move idles its rate for two round trips, and pauses are judged as the dispatcher
judges them. For the 893 VMs unshrunk it says 1,791, 1,811, 1,850 and 1,889 s at 0, 10, 30 and 50 ms. `simulate` takes 1,796, 1,817, 1,857 and 1,901.

## Late answers, and loss

The relays carry bytes, so TCP never sees their delay. `bench/lossy` puts a tun device under a lab instead. The machine's congestion control was BBR.

| path | version | carried | aborted |
| --- | --- | ---: | --- |
| 10 ms, 5 ms of jitter, 1% loss each way; the 87 VMs | 2427b3e, shrunk twenty times | 33.8% | 4 of 91 |
| | 6d35875, shrunk ten times | 89.2% | none of 87 |
| 2 ms and 25 ms of jitter; 119 VMs of `six-hundred` | 6d35875 | | 93 moved in 160 s, and then it was stopped |
| | a margin of up to 50 ms (9df3d82) | 87.9% | none; all moved in 110 s |

So this path is kinder than the separate machines', where 2427b3e aborted 26%. With real bytes at 30 ms and `tcp_wmem` cut to 500 KB, the link
carried 32% and the agents said that socket buffers held them back. That the default buffers suffice for 10 Gbps at 50 ms is worked out, and was not run.

The margin had stopped at 17 ms because tenants may see bursts of only 20. Beyond that the rates now make way, by four times the excess,
so that a burst fits in a quarter of a second. The same goes for allowances that a cut has stranded: seeded faults landed 80 MB of them on a full link.

## Leases follow use

The same 893 VMs, with every fourth source at a third of its speed, and no round trip:

| | carried | ratio |
| --- | ---: | ---: |
| 60d1469 | 61.0% | 2.369 |
| a host that falls short is limited to what it carried, in the dispatcher's ports and its plans | 83.7% | 1.650 |
| convergence and throttles go by that rate too (6d35875) | 98.0% | 1.079 |
| a host is judged over all its streams (ae17ac6) | 98.2% | 1.077 |

- The second row had full links and then a tail of 100 s. The guess was a slow host that was found late. It was a few busy guests that were never throttled, since they would have converged at the listed rate.
- The third row judged each stream. Under jitter one stalled stream of ten limited its whole host, and noise wore three hosts down. The stopped run above ended on one stream at a time.
- Lowering only the stream's lease was rejected: every later move of that host would lose half a second's rate again, and no plan would know.

A host has one learned rate. Where each stream is slow and the host is not, it is given one stream though it could carry two or three. A lab of eight sources,
two of them slow, carried about 92% for 82 s, as its healthy runs did, and then had only those two hosts left for 55 s.

A lab's scale magnifies the buffers of a slow destination to about 0.2 s of its rate, which the source cannot see. At a scale of 256 that aborted 3 of 90 switchovers.

## Sound hosts that were called slow

Status named 23 sound hosts in a run of `six-hundred`. A cut of it, 14 hosts on four cores, named 11 within three seconds of its start. Cold agents all fell short at once, any two short
spans named a host, and a limit went only when it reached the listed rate. A host that was never leased so much kept its limit and its name for the leader's term.

A limit still comes at once. It now goes when the host carries the lease that it fell short of, and the name is separate (b415130). It takes two steps up that fail at the same rate,
while most busy hosts keep up. The same cut then limited 13 hosts at its start and named none. With 25 slow sources among 165 hosts, exactly those 25 were named.

One sound destination was still named in the whole hall, while it received from the ailing machine. It lost a share of any lease, where a slow host carries all of its limit, so a name now needs that too.

## What the seeded faults found

- Guests with a limit of 100 ms overstayed it from about 35 ms. The leader now leaves time for the decision's way.
- A staged group with such a member crossed and turned back for ever. The cost model now has the round trip, and blocks it (9f46001).
- Seed 8639 broke `tenants` after a cut of 0.8 s at 44 ms, with a margin of 28 ms. The simulator's lane saved a second margin while it waited for the answers to
  what the cut had held. A real bucket has no room for that, as `PacerTest` now shows, so the lane was mended.
- Two breaches of the budget were the simulator's. A slow host's stream lost the alarm for the end of its lease. And bytes landed from a host that had lost power:
  a killed process's socket that is set to reset leaves nothing in Linux's queue, which was checked with `ss`.
