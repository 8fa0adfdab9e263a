# Stalls in a switchover

On 13 machines whose hosts were busy, the whole hall had six pauses of 308 to 356 ms against a limit of 300. It also gave up 99 switchovers, each of which lost its whole copy.
That run left no trace of its steps. This page traces later runs, and says what was changed and what cannot be.

## Ten long pauses

Times are milliseconds from the guest's stop. "Ready" is when the leader heard that. Rows 1 to 4 are from two runs of the whole hall on 13 machines, by the leader's trace of its leases and the hypervisors' records.
Rows 5 to 10 are from labs on five cores, with a line printed at each step. All are from before the changes below.

| | unit | state arrived | ready | decision submitted | applied | runs | what held it up |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | --- |
| 1 | lone | | 342 | | about 485 | 492 | The leader's turns took 90 to 190 ms. The last call had been left out, so the source was `READY` within 20 ms and could only wait. |
| 2 | group of 3 | | 334 | | about 480 | 485, at its source | The same moment. A mate that was not yet `READY` was resumed by its source alone, after 164 ms. |
| 3 | group of 25 | | 11 to 145, three never | | 219 | 215 to 228, at their sources | One link stalled for 60 to 110 ms at a time, and had done so for 3 s. Fifteen members were ready within 60 ms. |
| 4 | lone | | 58 | | 119 | 223 | The destination took 104 ms to resume it. |
| 5 | lone | 13 | 35 | 35 | 56 | 219 | The destination's agent froze for 160 ms after the commit. |
| 6 | lone | 92 | never | 157 | 161 | 209, at its source | Both agents froze in turn. The source slept through its own deadline. |
| 7 | lone | 10 | 197 | 151 | 164 | 182, at its source | The source froze just after it became `READY`, before it could say so. |
| 8 | lone | 47 | 109 | 158 | 162 | 166, at its source | The destination froze, and did not answer the last call. |
| 9 | lone | 13 | 25 | 28 | 353 | 365 | Every sync took 110 ms, and the commit waited for three. |
| 10 | lone | 3 | 12 | 12 | 324 | 326 | The same. |

A usual switchover on the 13 machines was ready after 22 ms, and its commit took 13 to 19 more. The final copy itself was 5 ms of that in the lab. So long pauses are waits, and no step is slow by nature.

Two things were not expected:

- **Aborts come by groups.** The 29 of the first run were three switchovers, of groups of 25 and 3 and of one lone guest. So the 99 were probably a few groups too.
- **Stalls come in spells.** All but two of that run's 45 gaps of over 35 ms on a link were on one link, in bunches of 1 to 3 s. All three aborts fell in such a bunch.

## What was changed

| change | rows | |
| --- | --- | --- |
| A unit waits out a spell (`StallWatch`, 72408d5c; since removed) | 1 to 3 | Each report of a source shows how long its stream's oldest frame has waited, and how late the last grant and the report were. A unit is not stopped while a member's mean of the last half second is over 5% of its limit, and over three times the hall's mean. It waits for 3 s at most, and hands its rate on meanwhile. |
| The last call is left out only for a distant hall (`HallDistances`) | 1, 2 | The choice went by one host's quickest message of the last few seconds. A busy leader made all of those slow, so the call was dropped just when it was needed. |
| A slow log is kept clear for the commit | 9, 10 | [Its own page](steadily-slow-log.md#holding-back-every-entry) has the figures. |

The comparison with the hall's mean matters. With `bench/lab-night --stall`, every agent stalls alike and at random, so no later moment is better and any wait is waste.
A first design had each agent report how late its timers rang. The lateness of grants shows the same, needs no new field, and works with older agents.

## What the wait gains and costs

**The wait showed no clear gain, and cost about 2% where all agents stall at random, so it was removed.** Long pauses and aborts are rare, so these runs have few of them.
Each compares 72408d5c with its parent, in turn. That commit has all the changes above, and only the wait can matter on these quick logs. Pauses are counted raw.

`bench/lab-night --spells 0.04` puts each agent and link into spells of 2 s for 4% of the time, and freezes it for 70% of a spell.

| three runs each | | attempts aborted | pauses past 300 ms | longest pause, ms | time over the limit |
| --- | --- | --- | --- | --- | --- |
| spells; 178 VMs on five crowded cores | before | 3, 2, 5 | 0, 1, 1 | 170, 308, 363 | 1.455, 1.341, 1.375 |
| | after | 1, 1, 1 | 0, 1, 0 | 186, 303, 243 | 1.342, 1.413, 1.453 |
| spells; 261 VMs on 32 idle cores | before | 1, 3, 0 | 0, 1, 0 | 157, 590, 154 | 1.236, 1.163, 1.189 |
| | after | 1, 5, 1 | 0, 0, 1 | 214, 215, 441 | 1.211, 1.352, 1.230 |
| `--stall 0.15`; the same | before | 1, 0, 1 | none | 209, 175, 161 | 1.427, 1.421, 1.447 |
| | after | 1, 0, 2 | none | 172, 188, 129 | 1.516, 1.445, 1.466 |

The larger lab had `--hosts 18 --shrink 16 --schedulers 5 --scale 128`, and ends in about 40 s, so one wait near its end shows in the ratio. Its spells begin at full strength, and a switchover in their first moments is not saved.
The simulator moved 120 guests six times under each kind of stall. With the wait, 13 and 5 stopped guests were given back, and without it 24 and 13, in the same time. Four other settings of the rule's thresholds gave 12 to 34 and 16 to 23, so that is within the noise.

On the 13 machines, with 6 to 7% of their time stolen, two runs before the change gave back 29 of 1,487 and 4 of 1,840 stopped guests, and had two pauses past the limit. One run after it gave back none of 711, and its longest pause was 238 ms.
The leader had also become quicker between those runs.

One more run on those machines, with 12% stolen, switched the wait on and off every 20 s, so that both met the same stalls. With it, 40 of 495 stopped guests were given back, six pauses passed the limit, and the links carried 84.5%.
Without it those figures were 4 of 531, none, and 85.7%. A few groups make up most of such counts, so that does not show harm. But no measurement has shown a gain beyond its noise.

**With more stolen time, the limit held and many copies were lost.** A later run had 14% stolen, and 22 to 38% on five of its machines. It gave back 61 of 1,355 stopped guests, which is 4.5%, where the run at the top of this page had 1.1%.
Its longest pause was 299 ms, but for one guest that a power loss of all schedulers caught. The aborts were not traced. That run had faults, and other changes too.
Two of the changes here may have a part: the last call now costs two turns of a slow leader, and a guest whose host stops it late may now stand for a first attempt's whole time.

## Why an overrun still costs the whole copy

The copy could be kept only if the hypervisor could go back from the final copy to pre-copy. These were tried on QEMU 10.0.2:

| state | command | answer |
| --- | --- | --- |
| the source waits at `pre-switchover` | `cont` | "Migration is not finalized yet" |
| the same | `migrate-continue` with any other state; `migrate-pause` | refused. Only the final copy and `migrate_cancel` lead on |
| the destination has the full state, and the source runs again | a second `migrate-incoming` | "The incoming migration has already been started" |
| the same | `migrate-recover`; `migrate` with `resume` | only for a paused post-copy |
| the same | a second `migrate` of the source | it sends all 32,898 pages again |

So `pause-before-switchover` comes after the stop and offers no way back, and libvirt adds none. The stand-in therefore keeps no copy either.

Two ways round that were weighed, and not built:

- The destination's agent could keep the end of the stream from its QEMU, and splice a second migration onto the first. The destination could then not confirm that it has loaded the full state before the commit, which `one-host` promises.
- The second attempt could send references to the first copy's pages. That needs a hash of every page sent, and twice the memory at the destination.

## Options that were left alone

These were weighed on paper.

| option | why not |
| --- | --- |
| Give up later than 150 to 160 ms | Rows 7 and 8 would have kept their copies. But a late commit or resume then has under 100 ms, which rows 4 and 5 needed. The limit is a promise, and a copy is only time. |
| Give up sooner | It does nothing for a stall after the commit, or for a source that is frozen at its deadline. |
| Begin the last call when the destination reports the state, and not the source | It saves one message of six, about 2 to 4 ms. |
| Resume without first looking at the copy | It saves 4 ms at the median on crowded cores. A hypervisor that has died or hangs would then leave the guest in doubt, where today it goes back by itself. |
| A quick path for a large group's abort | In row 3, all 25 ran again within 13 ms of each other, and the members that waited for the log were only 10 ms behind those that resumed alone. |
| Higher rates for a group's final copy | This was the first guess for row 3, whose members had 17 to 55 MB/s. Members with the same rates on other links were ready in 20 ms. |

## The rate that is unused near a stop

`bench/time-table` counts a lease as unused "within 0.1 s of a stop" by the time of day, and not by whose lease it is. In a lab with `--stall 0.15`, those spans covered 61% of the run and held 62% of the unused leases.
So that row is the streams' loss to stalls, and shows no cost of the stops themselves.

By the leader's trace, attempts hold 1.2% of all leased bytes between their order to stop and their end on the 13 machines, and 1.6% in that lab. That includes their final copies, and bounds what a quicker handover could gain. It was left alone.

## What is left

A stall that begins after the commit is submitted still lengthens the pause by its whole length, as in rows 4 and 5. So does a stall of the source at its deadline. Nothing foretells the first stall of a spell.
