# Moves between any halls, and many drains at once

## The problem

The planner knew one sum of links (`Trunk`, `Resource.LINKS`), one cut and one round trip, and a lease belonged to one link.
On `kestrel-three` the paths to two halls share a link: each hall can take 70 Gbps, and both together 112. No single figure says that.
A move within a hall could not be expressed at all.

## How shared links are counted

| option | why not, or why |
| --- | --- |
| Each move gets one path, and needs its links | A stream could no longer take the rest of two links. Four 28 Gbps budgets hold 8 whole streams of 10 Gbps instead of 11. Not built |
| Each cut of the network is a resource | Exact for one source, but k halls behind one junction have 2^k cuts, and it is too generous for several sources. Not built |
| Count rate by pair of halls, and ask a linear program what a pair has left | Chosen. The dispatcher never thinks of paths |

The leader then solves a second program (`PathShares`), which turns the pairs' rates into paths' and shifts as little as it can.
The old rule, the emptiest link first, cannot do that: with 42 Gbps of b's on the shared link and b's own link nearly idle, c is held to 42.
Where no link is shared, that program is not run.

A first version had a simplex method of its own (d82a32d7), on the guess that a library would be too slow for one program a grant.
Commons Math takes 4.3 µs for `kestrel-three`'s, against 0.9 µs, which no leader notices. So the library stays.
A test on random meshes found that a pair's rivals include its rivals' rivals, since a rival can make way only onto a path that is free.

So everything that was a figure of "the links" is now a figure of a `HallPair`: room, dips, round trip, the line of waiting moves.
The way back is one more pair, and its special cases went. A hall's own pair has a path of no link.

## Keeping two halls' paths full

The ratio of `kestrel-three`, simulated, each step on top of the last. `kestrel` has 1.039 on the same floor.

| step | ratio | what was seen |
| --- | ---: | --- |
| halls filled evenly (60% to b), new moves in the plan's order | 1.105 | b got about 62 Gbps and needed 67. c was done after 85% of the night |
| a pair whose paths need 95% of the rest of the night is served first | 1.072 | b got about 65. A move that stood ready for c kept the launcher from readying one for b |
| such a pair always has a move ready, and shares leave time in hand on paths as well as memory | 1.041 | both halls end together. These two were not measured apart |

The wrong guess was that following the plan's order would be enough. It is not, since c must run ahead whenever b is at its limit,
and a move that has begun keeps its rate. The drift goes one way only.

Clusters are dealt whole, to the hall that they talk to most unless it is 3% ahead. That leaves 1.9 Gbps between b and c after the night.

## Chatter

Room and forecasts spread chatter over each link. The guard that stops a night before chatter fills the links needs one figure to hold
against the counters, so it watches one link of each path: the one with least capacity for each path that crosses it.

Moving that guard showed an old race. New traffic data was judged by the counters before any plan had been made from it,
so a true `traffic.csv` could be set aside at once. `RoomNightsTest` had passed by its timing.

## Priorities

A drain's priority comes second in `Precedence`, above windows: a missed window blocks a VM, while a sick host loses its guests.
That alone took rate from running moves, but nothing launched the urgent move while the links were full. `Vacancies` therefore
reckons what is free for each priority apart. Each drain has its own line, so the units of a held or choked one use up no other's lookahead.

Drains of one priority take turns. The earliest deadline first would keep a small drain with no deadline waiting all night.

## A small drain in a large plan

A whole plan for each host of a rolling drain would also reorder the night each time. `Amendment` plans only what changed.
It still reads every VM once: a plan for 25 drains of 50 hosts takes about 1 s in a region of a million VMs, and 0.12 s among 9,000.
Getting below that needs the ledger to say what has changed.

A whole evacuation of 495,000 made-up VMs into a hall that ends 90% full was planned in 46 s on a busy machine, an eighth of it in `Placement.choose`.
That did not show the hang that had been reported. But `choose` did look at every host for each VM once few fit or all are crowded,
so a VM that has found one now stops after 1,000.

## One rule for who may begin

The rehearsal had checks of its own. It began moves on any sliver of a rack, and counted waiting moves where the dispatcher counted units.
Both now ask `StartRule`. With units counted, `ThinRacksTest` showed groups of ten beginning far too early, so both count moves.

## What it cost, and what a lab showed

No ratio of `bench/nights targets` rose by more than 0.02%.

In a simulated night of 760 VMs into two halls, four drains each sent their first byte within 0.1 s, and the night's ratio was 1.033.
In a lab of the same site, on four cores of a machine with a load of 55, two urgent drains took 0.5 and 0.8 s, and a rolling one of priority 0 took 1.9 s.
That night's ratio was 1.30, which says little: under such load a small night of two halls had 1.45 before this change, and 1.51 and 1.69 after it.
Those runs need repeating on a quiet machine.

## 256 shared paths

A night of 48 VMs over 256 shared paths, forecast at 30 s, had hardly begun after 80 s in labs on three and four cores, which its 40 relays filled. On eight cores,
at a13b9110, it took 36 s in one run. In the simulator the linear programs had 45 of its 188 samples, about a second in all. Nothing was changed.
