# Limits that count cost, for each client

## The problem

Within every documented limit, one client could [run the leaders out of memory](bugs/reads-beside-new-files-exhaust-the-heap.md), [stop every move](bugs/heavy-commands-within-the-rate-stop-every-move.md),
or shut operators out of [large reads](bugs/slow-reader-keeps-others-from-large-reads.md) and of [the leader's port](bugs/one-viewers-connections-shut-out-every-operator.md). The limits counted requests, and a request can cost a kilobyte or a third of the heap.

One question chose the tool for each resource: who decides how long it is held?

| held for as long as | resources | tool |
| --- | --- | --- |
| the client likes | places, request bodies, unread answers, connections | Refuse at once, and keep a reserve for clients that hold none (`Quota`, `ConnectionShares`). A queue would let a slow client hold up the rest. |
| the scheduler works | the memory to build an answer or decide a command, the draft, the `StopGate` | Queue, and take turns by client (`WorkingMemory`, `HeavyCommandQueue`). A reserve would have to be as large as the largest request. |

## Memory

| option | verdict |
| --- | --- |
| Stream each answer from the snapshot to the socket | Not built. A slow reader would keep its snapshot, and with it a whole inventory that new files have replaced: about 70 MB, against 28 MB of JSON. |
| Spool answers to files | Not built. It takes descriptors, and the disk that the log syncs to. |
| **Compress as the JSON is written, and hold that** | Chosen. Followers fetch and hold the compressed bytes too. |
| Admit by the heap's measured use | Not built. That counts garbage, and only a full collection, which took 0.8 to 1.3 s here, tells what is live. |
| Charge each client its processor time | Dropped. One large request at a time already keeps a client to one thread. |
| Admit fewer VMs for a given heap | Rejected, since such sites work today while their files stay as they are. |
| Compact object headers, with string deduplication | Tried once. A follower at rest fell from about 95 to 84 MB, but a flood still brought a full collection, and that took 3.2 s. |

Class histograms at 44,000 VMs and 3,800 hosts gave the sizes behind `Footprint`. They are round estimates, and only these parts were measured:

| what is live | MB |
| --- | ---: |
| a scheduler with no inventory | 25 |
| a follower at rest | 108 |
| a leader at rest, with its plan | 220 |
| each further inventory that something still refers to | 60 to 70 |
| a command with files while it is decided, with its rows in the draft | about 90 |

Reserving for reads was not enough. `checks/saturate` then found three more ways to fill the heap:

- Protobuf's JSON reader builds a tree of the whole text. A flood of files in JSON ended a scheduler, though that one ran the serial collector. `JsonBatches` reads long lists a thousand elements at a time.
- New files arrived while the plan for the last ones was still being made. The largest requests now wait for a plan, if the heap is small for the site. To abandon the plan instead would let a flood keep the moves from ever having one.
- The check that a hall fits takes a second ledger and plan, which the least heap cannot hold beside an evacuation of its largest site. That now gets 413.

## Heavy commands

A gap as long as the command, as first proposed, was not built. A command of 20,000 names takes about 0.2 s, and the leader stops no guest until the log has been quick for a second or two.
So commands may take a second, and the break is then 4 to 8 s. In the bug's case 32 guests landed in 45 s, where none had, and the flood had 48 commands answered. No other lengths were tried.

A command waits for 10 s at most, which is less than its sender waits. One that began after its sender had given up could undo that sender's next command.

## Connections

The first version closed every surplus connection at once, as proposed. That was a wrong guess: the flood dialled again each second, and its handshakes, at 12 ms each without the optimising compiler,
took 1.3 of the leader's cores. An address now pays 0.1 s of its rate for each such handshake, and a refused connection is left waiting for 30 s while descriptors are spare. With 3,500 connections from one viewer, `waves pause` then took 1.1 s.

Clients at one address cannot be told apart before the handshake. So one that dials beyond its share delays its neighbours, and no design was found that avoids both that and the handshakes.

## Result

`checks/saturate --seconds 3` ran once in full, at 45,051 VMs on three heaps of 512 MiB. The schedulers, the agents and the flood shared three cores of a machine with a load of 50 to 60, at times with a build.

No scheduler ended in any of the 44 floods, no request got a 500, and guests landed in every one. 40 floods met every condition. In the other four the lead changed, and in two of those `pause` took 2.6 and 4.7 s.
Those four were checked evacuations, `/v1/report`, and `/v1/ledger` and `/v1/night` beside new files. The two floods of files in JSON had no command accepted in their short time, so the check now waits for that. Run again so, on cores shared with a whole CI run, they ended no scheduler and guests landed. But one held `pause` for 3.5 s, and in the other the lead changed. Neither was traced.

What stands in the way is the heap. After drains and their events, the leader of that site keeps about 290 MB, and a plan or new files add 100. The collector's marking then falls behind on crowded cores,
and a full collection of 0.8 to 1.3 s costs the lead. Since that run a report reserves twice as much, and the rows of `/v1/drains`, whose flood held `pause` for 1.9 s, wait for their client's turn.

Waiting for a plan has its price on that heap. With new files every 20 s on crowded cores, plans were made almost without a break: two reads of the report had no answer in 90 s, and one `waves evacuate` of nine gave up after 30 s.

## Five schedulers, and full and slow disks

Five schedulers of 512 MiB had 6,000 VMs and no agents, while three connections repeated an `exclude` of them all. Each case ran once.

| fault | outcome |
| --- | --- |
| The disks of one, of two and then of all five were filled, the leader's among them | Each such scheduler exited with 1, and came back once it had room. While a majority was left, `pause` took 0.2 to 0.5 s. All 145 acknowledged commands were kept. |
| Every sync on every scheduler took 100 ms longer | The lead did not change, 15 pauses took 0.15 to 0.48 s, and all 76 acknowledged commands were kept. |

`checks/saturate --schedulers 5` has not been run.
