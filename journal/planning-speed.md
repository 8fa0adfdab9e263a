# Planning and simulating a region

The aims were 1 s and 6 s to `plan` 9,000 and 90,000 VMs, 20 s and 4 minutes to `simulate` them, and that both run on 1,000,000 VMs.
Unless a figure says otherwise, it is one run on four cores of a machine with a load of about 40, where the same code varies by half.
Shares are of a flight recording's samples, and are steadier.

## The result

None of the four times was met. These are seconds on an idle 32-core EPYC virtual machine, taking turns. Other changes lie between the two commits too.
Every ratio of `bench/nights targets` is as good as before.

| | 5d447c21 | 069f0a53 |
| --- | --- | --- |
| `plan kestrel` | 3.15, 3.31, 2.81 | 2.46, 2.55, 2.44 |
| `plan`, 90,000 generated VMs | 30.9, 30.2, 27.0 | 7.0, 8.6, 8.0 |
| `simulate kestrel` | 79, 87, 75 | 61, 64, 70 |

`simulate` took 35 to 39 s at 8ec3019, on another day's machine. The two were not run side by side, so how much of that is the code's is not known.

## What bounds them

Neither does much arithmetic. A plan of 90,000 VMs walks some ten objects a move in each of about a dozen passes. At 190 ns for a load
that [misses the cache](simulator.md#speed), that is about 2 s. Placing, ordering and the two rehearsals each depend on the one before, so cores do not
divide it.

A night of 90,000 VMs lasts 15,000 s with about 150 moves open. Each source reports four times a second, and a report is some five events. That is
45 million events, or 5 µs each for 4 minutes: 28 misses. The leader also steers about 30 times a second, and each time walks every open move
through a dozen loops. That alone is 70 million visits. So the aim needs fewer reports and rounds, or moves kept in arrays. These are estimates, not counts.

## The plan

`plan --json` stayed the same, byte for byte, on `kestrel`, `kestrel-three` and 90,000 generated VMs.

| change | its own gain, at 90,000 VMs |
| --- | --- |
| Paths that share no link are added up. Each event of each rehearsal had solved a linear program for that. | 23% of the profile, to none |
| Hops are found by number, and not by their names. | about 4% |
| Predictions run in parts of 1,000 on other cores, as do the traffic graph and the clusters. | about 10% of the profile leaves the main thread |
| Placement keeps each host's and rack's load in arrays. | 2.8%, to under 1% |
| A site of over 25,000 VMs gets the optimising compiler and the parallel collector. | 15.0 s to between 9.3 and 11.9 |
| A smaller one starts from the commands' cache. With that compiler `kestrel` took 2.1 s, and without it 1.7. | not timed apart from the rest |
| A plan of files leaves out the halls that it does not concern. | not timed apart; the region takes 16 s, of which 40% reads the files |

Wrong guess: that the order of moves was the cost. It was 6%. A linear program of 16 variables was the largest part.

## The simulation

It runs the servers' code, so each of these also spares a real leader.

| change | its share of the profile before |
| --- | --- |
| The check of a round of grants adds up all links in one pass, and not one pass each. | 13.6% at 90,000 VMs, now 3.9% |
| Whether agents differ in their stream format is asked of the hosts only once two formats have been seen. | 10.5% of `kestrel` |
| The hosts that the files lack are not looked for again after each settled move. | 2.5% at 90,000 |
| A link's own traffic is kept in arrays, and not in a tree. | 4% to 5% |
| A round trip is worked out once a round; large loads are kept in arrays; grants count attempts without listing them. | 3%, 2% and 1% |

The rest is flat, with no line over 2%. The region's night passed 62 of its 250 minutes in 9, on 8 GiB, and was then stopped. A region of the same size
whose hall has 3,000 VMs ran to its audit in about 4 minutes. There, drawing the flow samples of hosts that move nothing is half the profile.

| tried and left out | result |
| --- | --- |
| Longer gaps between steers while over 64 long moves are open (5ab54279) | On 12,000 VMs over 16 links, 177 processor seconds became 157, and the night 0.2% longer. A real night should not pay for a quicker rehearsal. |

Not built: planning in detail only for the near future, and a dispatcher that looks only at the moves that changed. The second is the next step,
since steering is 43% of a large night.
