# One cost model, and plans that hold

## The problem

A move's cost was reckoned in six places. From exact inputs, `plan` gave 248 s for thirty VMs of one group on one host, and the
night took 490. Rates on the wire were compared with guests' writes, which is 8% out at an MTU of 1,500. The write model had
one hot set, where measured Linux guests also have a tail that goes on growing.

## The design

`CostModel.price` takes a rate on the wire and reckons in memory (87f2b69). Its `Encoding` comes from the same `Framing` that agents
pay their leases by. The allocator and the timetable still count in plain numbers on the wire; the types guard the conversions.
The plan lays groups out with the dispatcher's `Timetable` and rehearses on its `Allocator` (78a604d). The rehearsal keeps its own
order of serving moves, first come first served. The forecast of a running night is still a count of what is left, not a rehearsal.

Running the dispatcher itself as the forecast was not tried: a simulated night of 9,000 VMs takes ten times as long as a plan may.

## Each change

`bench/planner exact`, 100 halls a run. The dispatcher was being rewritten meanwhile, and has part of the gain from the first row
to the second. From the second row on, the halls' files give the true rates, and two in seven have tails.

| seeds | change | halls that block other VMs | error at p95 | worst |
| --- | --- | ---: | ---: | ---: |
| 70001 | the planner's own model of groups | 3 | 3.3% | 14.2% |
| 70001 | the timetable; later plans keep the first one's hosts where not all fit | 0 | 2.1% | 7.0% |
| 70001 | order by memory, not predicted bytes; groups pay for part streams too | 0 | 2.1% | 14.7% |
| 70001 | what cannot cross is placed last; the dispatcher starts from the guesses | 0 | 1.6% | 4.6% |
| 81001 | new seeds | 0 | 2.3% | 60.6% |
| 82001 | new seeds | 5 | 4.5% | 40.7% |
| 82001 | samples overrule a guess only by more than their error | 0 | 2.2% | 25.4% |
| 83001 | new seeds | 1 | 2.5% | 68.6% |
| 84001 | new seeds, run once; least rates leave half of the spare rate (below) | 0 | 3.7% | 11.7% |

The group on one host is now forecast at 479 s, and takes 488 to 497. Its timetable alone gave 461.

The five halls of seeds 82001 each had a guest that needed 0.5% to 4% more than its stream. It was sampled every ten seconds until
noise let it start, and then it did cross, at up to an hour's cost. So the margin of 95% blocks some guests that could move.

## Least rates that starved a group

In seed 83022 a group of 100 was feasible by the model, and the night gave it up five times. The first suspect was a member that
writes 1,489 MB/s and allows a throttle of 30%. But the schedule showed that one held, and another stuck at 223 MB/s. That one writes
415 MB/s on 74 MiB, and by calculation needs about 275 to be ready.

Near the commit each member gets a least rate for its final copy, here 6 MB/s. Those rates were capped at half of the path, as if
the other half were free. Throttled, this group's writes took nearly all of its rack's 1,750 MB/s, so the least rates took the rest,
and no member could get more than its estimated hold rate. Now they take at most half of what is left once all are held.
The plan's model is unchanged: calling such groups infeasible would have blocked VMs that can move.

| night | before | after |
| --- | --- | --- |
| seed 83022, forecast at 3,957 s | the group is blocked | 3,919 s, and it moves |
| 60 members that allow no throttle: three write 1,000 MB/s, one 415 on a small hot set | 2,317 s, 240 aborts | 84 s, none |
| the same with 950 MB/s | 93 s, 1.23 times its memory sent | 83 s, 1.11 |

## Not cured

- Of seeds 84001 to 84100, six end later than forecast by more than 3%, and five by more than 5%: 84015, 84027, 84033 (the worst),
  84035 and 84050. Not traced.
- Seed 81025 takes 921 s, and is forecast at 670. Two groups have members on one host with a port of 2.5 Gbps, and one of those
  writes 92% of that. It loses the port at least three times while it catches up, twice to the other group, and sends 4.4 times its
  memory. The other group's members there then go in turn, with the links nearly idle. Why it loses the port is not traced.
- Seeds 82055 and 83005 ended a third later than forecast. Not traced.

## The tail

Windows of 0.5 s and 10 s fit a guest with a tail as a slightly larger hot set, and predict half of what it dirties in a minute.
By calculation, a third window of 3 s differs from that fit by 2%, which is the samples' noise. One of 30 s differs by a third, so it
was chosen, for guests whose hot set fills within about that time.

| test for a tail | result |
| --- | --- |
| the third sample exceeds what the lowest likely short one explains | false tails on full hot sets: a group of 100 sent 1.37 to 1.70 times its memory, against 1.31 to 1.39 |
| by 10% more | missed a true tail of 46 MB/s beside 1 GiB |
| both margins apart, and only where the hot set fills soon; kept | 1.32 to 1.39 |

A hot set that fills within 0.5 s hid its rate, so such a guest was admitted, given up and admitted again. It is now sampled for 0.06 s.

Sent raw, `kestrel-real` took 1.028 and `write-heavy-real` 1.089, with nothing broken in the replay.

## Wrong guesses

- Leaving VMs out in the inventory's order, which no measurement changes, was meant to make plans agree. Keeping the first plan's
  hosts did that alone, so it was dropped. It was also blamed for one hall's chatter, which stayed.
- A sum for each resource was an array, which made each group's timetable cost as much as the hall was large: a fifth of a plan of 90,000 VMs.

## The late nights, traced

Most of the forecast's worst errors were nights that ended later than they had to. In 84033 and 86072 a destination of 2.5 Gbps needed
nearly the whole night, and stood idle for much of its first quarter: behind a rack that other moves kept full, and while a member of a group of
100 rested on it. Each change was run on seeds 84001 to 84100 and 86001 to 86100. Figures are the change in the mean night.

| change | 84001 | 86001 | single halls | |
| --- | ---: | ---: | --- | --- |
| a move for an idle critical host is admitted though its racks are full | -0.13% | +0.03% | 84033 -11.9%, 86030 +2.7% | kept |
| and a group gives way while its member on that host rests | 0.00% | -0.16% | 86072 -13.8% | kept |
| or a group is critical only by the share of its members that are | +0.38% | +0.24% | 86072 -20.9%, but 21 halls 1.7% to 9.6% longer | left out |
| or a narrow host counts as critical at 1.6 times its work, not 1.3 | -0.03% | +0.19% | 84027 -4.0%, 86085 +21.5% | left out |

With the first two (8ec3019) the error is 1.6% and 1.5% at the 95th percentile on those sets, and 7.8% and 8.7% at worst. On new seeds, 87001 to 87100, it
is 2.1% and 50%; with the cure for that hall below (afa95e9), 2.0% and 16%. Plan and night block the same VMs in all 300 halls.

A worst error of 5% is close to what the night itself allows. With five simulation seeds, 84015 took 272 to 292 s, 84050 386 to 407,
and 84085 816 to 856: spreads of 7%, 5% and 5%. Beyond that, each set of a hundred has one to three halls that the dispatcher serves badly,
each in its own way. Only running the dispatcher as the forecast would foresee those, and it takes 25% of a simulation: 9 s for 9,000 VMs, where a plan has 2.

## Two halls far from their forecasts

Both are from `bench/planner exact 87001-87100`.

**Seed 87027 took 1,979 s against a forecast of 986, and now takes 989.** A group of 100 is blocked by one member's pause limit. The plan
books it last, and puts nothing that can move on the one destination with a port of 2.5 Gbps. The dispatcher looks at a blocked unit
every 5 s, and each time sought faster hosts for its members. To make room, the `Repacker` sent other VMs elsewhere, and those bookings
stood although the group stayed blocked. So 408 GiB drifted onto the slow host, which worked alone for the second half of the night.
The search is now a trial (`Destinations.tryOut`), taken back if the unit is still blocked. On seeds 87001 to 87050 the worst error
fell from 50.2% to 2.5%, and plan and night block the same VMs in all.

**Seed 87070 takes 408 s against 341, and is not cured.** Its destinations are nearly full, and one with a port of 10 Gbps sets the end.
The forecast has that port busy from the first second.

| cause | cost |
| --- | ---: |
| The second plan, made from sampled writes, places afresh and gives that host 384 GiB instead of 368. Its own forecast is 360 s | 19 s |
| The port has too little to do in the first 120 s, and is full from then on | 47 s |

The plan starts a group of 6, with 132 GiB for that host, at once. The night starts the group of 13 first, whose members there are small and
start late by its timetable, and the group of 6 only at 57 s. Why it waits that long was not traced. Nothing compares a second plan's
placement with the first one's while every VM has room.
