# Keeping the decision thread free in a region

## The problem

At 1,000,000 VMs, `bench/ten-times --region` showed two regressions against de4e641b. The decision thread's longest turn had grown from about 4 s to 7 to 8.5 s, and the links
were full 10 s after an `evacuate`, where they had been full after 0.8 s.

## The two causes

**The longest turn is the first survey.** Since [decided rows](decided-rows.md), the leader ran the rules, encoded the changed rows and later copied them into the committed ledger,
all on the decision thread. In a profile at 100,000 VMs the decision had 292 samples and the copy 54. A later survey and an `evacuate` ran there too.

**The links waited for the main plan.** A [side plan](region.md#side-plans) took the first 1,000 VMs of a request. Since dc01d871 it keeps only as many talkers as put 1% of their paths' room
between the halls, and nearly every generated VM talks. The table counts that rule on the generated halls' traffic, VM by VM.

| VMs in the hall | streams that fill the links | of the first 1,000, those that may go | the quietest 1,000 talk, as a share of the room |
| ---: | ---: | ---: | ---: |
| 18,000 | 23 | 23 | 4.1% |
| 90,000 | 112 | 111 | 0.3% |

So no VM was left to take over when the first moves ended, or to stand in for one whose host was busy. The bound stays, and the side plan now takes the VMs that talk least.

## Deciding on another thread

| option | outcome |
| --- | --- |
| Decide a command in slices between other entries | Not built. Every rule would have to bear other entries in its middle. |
| Decide against a third copy of the ledger, and redo it if an entry came between | Not built. In an evacuation one always does. |
| **Lend the draft to another thread** | Chosen. Nobody but the rules reads the draft, so the leader goes on with the committed ledger. |
| Do that for every command of a large cluster | Dropped before it was built. Operators who never wait would keep the draft away for good, and no allowance could be logged. |

Other entries wait for the draft, in order. A lease lasts 1.5 s and is renewed only by a later entry, so a proof that holds nothing is logged at once, as a decision that changes no row.
Commits still wait, which is why no guest is stopped during such a command. A large drain, and pausing, resuming or ending any large request, now count as such commands too
(`HeavyCommands`). The first version knew only the evacuation's, and a test with 60,000 VMs on crowded cores showed turns of 2 s for a drain's.

The copy into the committed ledger was the next longest turn. If a decision changes over a quarter of the VMs, the deciding thread indexes all VMs afresh, and the committed ledger
takes that copy over. In `bench/ledger` at 200,000 VMs on busy cores, committing a `return` then took 0.4 ms, where 100,000 VMs had taken 113 to 162 ms.

## Smaller changes

None was timed by itself. The shares are of the decision thread's samples in one run of 100,000 VMs on four crowded cores, with 323 VMs on each drained host.

| seen | change |
| --- | --- |
| Listings were compared for up to 8,000 guests in one turn, 20% of the night's samples | The same work is done in slices of 10 ms, and waits while a guest is stopped |
| A round waited for 128 events, however slow they were | It waits for 50 ms of them at most |
| Each side plan looked up every VM of its hosts, 9% | The planning thread picks them from a copy of the table |
| Each drain read every VM's window, to decide whether to check the clock, 2% | The files' index knows that |
| Half of the check of a later survey looked for nulls by reflection, off this thread | A decoded inventory has none |
| A `return` encoded the whole inventory twice and decoded it once | It edits the decoded site |

## Figures

[The list of earlier figures](runs/earlier-figures.md#a-region) has three runs at 100,000 VMs of 178fc311, each beside 7eb84657 on the other half of an idle machine. That build has other changes too.
No acknowledged command was lost. The longest turn fell from 2.5 to 3.0 s to 0.3 to 0.6 s, which still misses 0.2 s. After a failover the new leader had turns of 0.22 to 0.36 s in every run, and once one of 1.4 s.
Reads in the first 8 s after `evacuate` were slower than the table's: `status` took 138 to 201 ms at the 99th percentile, against 107 to 197 ms.

**Pauses among later surveys grew,** to 294, 124 and 30 ms from 25, 57 and 51. There are only one or two such pauses in a run, and the cause was not traced. A guess: the survey used to delay a proof, which made
the log count as slow, so that no guest stopped while all hosts then listed their guests again. The empty proofs are quick, so a guest may now stop at once. If so, the gate should stay shut until those listings are in.
One pause of 638 ms came as agents returned, where 7eb84657 had 190 ms at most. The benchmark's 1,800 agents share one thread, so it may be the benchmark's own.
Later runs bore the guess out, and [it was fixed](bugs/downtime-after-a-survey.md).

The first survey's answer comes 0.4 to 0.8 s later than in 7eb84657, and its hosts are checked 0.5 to 1.4 s later. The leader now encodes its rows and indexes the VMs twice.

## How it was checked

`DecisionQueueTest` holds a survey aside while reads, other commands and a deposal come. The simulator decides at once, so its fault trials do not exercise the wait. A build that was altered to take 0.3 s over
each such command passed seeds 101 to 160 of all five kinds of trial. With 0.7 s, two trials of seed 126 failed because a survey was never answered. The simulated operator repeats a command every 0.4 s, and
that build charged each repeat the whole delay, so the repeats probably piled up. That was not traced further. A real repeat is answered from the history.

On real processes, 6,814 reads were compared with 1,292 acknowledged commands and 190 landings, beside surveys, evacuations and returns, while the leader was frozen 12 times, killed 7 times and cut off 23 times. None was stale.

## The leader's memory is not leaking

A leader's resident memory had grown from 282 to 596 MiB in half an hour of drains. That run was repeated at 9aa8cbcf: 574 drains, 8,826 moves of stand-in guests and 3,299 commands in 31 minutes.
Every five minutes each scheduler was made to collect its garbage and count its objects. The lead changed once, in minute 20.

| minute | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| the first leader's live heap, MB | 41 | 43 | 41 | 48 | 45 | 48 |
| its resident memory, MiB | 330 | 378 | 388 | 388 | 388 | 388 |
| the scheduler that never led: live heap, MB | 38 | 35 | 44 | 46 | 43 | 41 |

What grew most were the events, which stopped at their bound of about 20,000, and the commands, of which 10,000 are kept. Each later command keeps 8 bytes for its id in a snapshot, and more in each of the two ledgers' indexes.
The forced collections keep the resident figure low, so it cannot be compared with the 596 MiB. That fits a heap of 512 MiB whose garbage had yet to be collected.

One real leak was found by reading, and this run has no churn that would show it. The dispatcher kept the samples of every guest that it had ever watched, for as long as its leader led. It now forgets those that have ended (`SamplerTest`).

## What is left

- A follower stores a heavy command's rows on its decision thread: 2 to 3 s at 60,000 to 100,000 VMs on crowded cores. A failover just then waits for that.
- A leader that is deposed in the middle of such a decision waits on its decision thread for the rules to end, and then undoes them.
- After a first survey or a failover, the leader's own indexes read every VM or host once, in one turn. `StorageUsers` and `HostCache` take the longest.
- The intake of a later survey is one thread's work on the whole inventory. At 400,000 VMs on a busy machine the client took about 1 s of processor time and the leader about 2.5 s, half of it in the check,
  before that was shortened.
