# Placing every VM beforehand

## The problem

A destination may end 98% full in memory and in vCPUs, with spread groups that need most of its hosts.
Tight packing wants to fill one host after another. Speed wants moves that run together to land on
different hosts and racks.

## The design

Speed chooses, and a repair step packs. VMs go largest first to the best of a few sampled hosts, which
fills all hosts evenly. A VM that fits nowhere picks the host that it lacks least on, and that host
trades VMs with others until it fits.

A best-fit packer was planned as a fallback, and never needed. The repair step placed every VM in 248
planted halls at 98% of both resources, and in a hall of 9,600 at exactly 100% of memory.

## What failed

Candidates first came from a cursor over the inventory, with racks interleaved (94f35f3). Generated halls
showed nothing wrong, since their slow hosts lie at random. Halls of 9,000 VMs built against it did:

| destination | forecast ratio before | after |
| --- | ---: | ---: |
| the first 420 of 800 hosts have 0.1 Gbps, and are not needed | 1.584 | 1.037 |
| 100 of 390 hosts have 0.25 Gbps, and are needed | 1.082 | 1.048 |
| one rack on a thin uplink has 800 of 1,000 hosts; its bytes alone give about 2.3 | 4.265 | 2.346 |

The hosts are now shuffled once with a fixed seed, more are sampled while the best is poor, and a host
or rack pays for its share of the whole night above 60%.

90,000 VMs in one spread group took 73 s, since each that could not be placed searched every host
several times. Shapes that failed are now remembered until room is freed: 1.3 s.

A seeded fault run left two VMs blocked for want of room, while a group that could not converge on its slow destination
kept its own. A unit's convergence is known only once it has hosts. So where a unit that could cross is left out, the
planner now places again, with those that cannot converge choosing last.

# Thin destination racks

## The problem

The five worst of twenty generated halls had racks on 20 Gbps uplinks, which carry 1.4 streams. Each rack's rate through
the night, and each VM's resends against its own least, showed four causes.

- **The limit was too low.** It charged a destination rack for memory only, at a rate that link outages did not lower.
  That was 1 to 6 points of the gap.
- **The small rack took the wrong VMs.** It was already full, but of whatever was largest. Its uplink idled for half
  the night while the busy writers resent through the rack that set the end.
- **Moves ran far ahead of the order**, into whichever rack was idle. Seed 31012 had 5.2 TB of chatter, and 0.4 TB
  with wide uplinks. A group of 117 started hours early, since one of its members always had a free path. On seed 31017,
  only moves from a 2.5 Gbps host counted a rack's last 313 MB/s as enough to begin on, and they took their groups along.
- **Criticality counted racks twice.** A new move from a nearly binding source rack parked moves that were feeding
  the same destination rack.

## The result

From 481c44d to d7418c9. The timetable of groups also changed in between, and has part of the gain: before that change
the five ratios were about 1.22, 1.82 to 1.85, 1.36, 1.07 and 1.67. The work was tuned on these halls.

| seed | ratio | chatter TB | old limit | gap to it | new limit | gap to it |
| --- | --- | --- | ---: | --- | ---: | --- |
| 31012 | 1.261 to 1.210 | 5.2 to 1.2 | 1.067 | 18.1% to 13.4% | 1.121 | 12.5% to 8.0% |
| 31016 | 1.886 to 1.785 | 3.1 to 2.0 | 1.612 | 17.0% to 10.7% | 1.662 | 13.5% to 7.4% |
| 31001 | 1.479 to 1.355 | 1.2 to 0.4 | 1.283 | 15.2% to 5.6% | 1.311 | 12.8% to 3.4% |
| 31017 | 1.109 to 1.063 | 2.9 to 0.8 | 1.027 | 8.0% to 3.5% | 1.027 | 8.0% to 3.5% |
| 31006 | 1.698 to 1.669 | 0.4 to 0.1 | 1.620 | 4.8% to 3.0% | 1.640 | 3.6% to 1.8% |

Over 25 halls with tight racks and up to 2,500 VMs (these, and twenty of seeds 9005 to 9058), the mean gap to the new
limit fell from 8.6% to 5.7%, and the worst from 20.3% to 14.0%. Three got worse, by 0.4 points at most. Two halls of
9,000 VMs, whose racks do not bind, were 0.1 and 0.2 points slower.

The aim of 1% to 2% is missed. The binding rack is busy for over 99% of the night in most of these halls, so what is
left is resends, chiefly of groups that cross at one rack's rate. On seed 31012 the small rack also takes link rate from
the large ones for 3.7% of their time. Where there is one destination rack, placement has nothing to choose.

## Options

Each part was taken out in turn, on six halls whose mean gap was 9.3% before and 5.4% with all of them. Any change
moves one hall by about 0.7 points, and the full set was a lucky run (6.0% after small changes), so only the first
row is certain.

| without | mean gap | chatter TB | throttle s |
| --- | ---: | ---: | ---: |
| sharing out by racks | 7.4% | 5.5 | 10,818 |
| the limit on running ahead, in the dispatcher | 5.9% | 7.9 | 6,763 |
| the same in the rehearsal | 5.7% | 7.6 | 7,600 |
| holding groups to their turn | 5.8% | 6.7 | 7,054 |
| letting any move begin on a binding rack's last rate | 5.8% | 6.5 | 7,129 |
| balancing each group | 5.9% | 6.4 | 8,186 |
| spreading a group's writes | 5.7% | 6.2 | 12,585 |
| nothing | 5.4% | 6.3 | 7,150 |

Counting a path's racks once took seed 9010 from 8.8% to 6.1%, and 9030 from 10.5% to 8.6%.

These were built and dropped:

| option | result |
| --- | --- |
| letting a calm VM go first where two busy writers would share a rack (6e0fbb9, removed in a1b46cc) | -0.4, +0.1 and -0.2 points in three trials on sixteen halls, with a tenth more chatter |
| planning again when 30% of the night is left, or each time 60% is | 7.6% and 7.3% against 7.4%, on ten halls |
| keeping link rate for the binding racks during other moves' first rounds | 1.0 better on seed 31012, 1.3 worse on 9057 |
| sending members of groups to the small rack before equally busy lone VMs | 7.2% against 7.0% without, on sixteen halls |

## Wrong guesses

- The small racks were thought to be short of full. In these halls they were full from the start.
- Pairing writers looked worth 1% to 2%. Lone moves lose more while a group parks them than on part of a stream.
- The first sharing made seed 31016 worse (2.11). It sent a throttled group's busiest members to three hosts, the
  dispatcher moved them to hosts with rate to spare, and the small rack ended 40% full. A host as fast as its rack is
  now never thought too slow, and a group's writes are spread.
- A flat penalty on a rack with a group's writes drove all the calm members away from one furious one: 588 GiB against
  1,628 on seed 9012. Each member now pays by its own writes.
- Sharing by racks left eleven VMs of a planted 98% hall without a host. Hence the second placement.

# Slow hosts, and groups in small racks

## The problem

Seed 41006 ended 21.7% over its limit, and seed 9144 with 300 VMs 11.5% after its forecast. Replaying each night by port
showed that neither was alone. Of 22 small halls that have a 2.5 Gbps destination host and thin racks or a full destination,
nine were over 10%, and three over 25%.

| fault | cure |
| --- | --- |
| The plan filled the small rack. At the group's turn the dispatcher judged each host by unthrottled writes, and sent most members to the large rack. | judge by the writes that a throttle would leave on any host, and look in the same rack first |
| A host paid for the larger of its own and its rack's share of the night, so a rack that set the end hid a slow host within it. | add the two, over the night's real length |
| Slow hosts filled last, with small VMs of many groups. Groups then started hours early to feed them, and stayed open. | trade after placing, for lone and calm guests |
| A group that wrote thirteen uplinks' worth was spread by those writes, which outweighed all else. | count only what the racks could carry |
| While a link was down, the links seemed to set the end, so the large rack lost its priority and never caught up. | judge ports by the links' rate before the dip |
| From 85% of the night, any move to a rack parked any other, however busy. | a price that rises with the rack's backlog, until the links can idle |

## The result

Gaps to the limit at daff9dc and d813e59, one run each. All were tuned on. The later commit also has a change to the ranks and
samples of groups. Another simulation seed moves one hall by up to 3 points.

| halls | gap before | after | throttle s before | after |
| --- | ---: | ---: | ---: | ---: |
| 30 with slow hosts, mean | 9.2% | 5.0% | 121,629 | 70,386 |
| the worst of them | 28.0% | 12.3% | | |
| seeds 41001 to 41020, mean | 4.4% | 3.8% | 50,201 | 40,038 |
| their median | 3.4% | 3.3% | | |
| seed 43126 | 28.0% | 1.9% | 217 | 121 |
| seed 43036 | 26.0% | 8.4% | 22,862 | 14,799 |
| seed 41006 | 21.7% | 10.5% | 21,385 | 15,063 |
| seed 9144, 300 VMs | 18.1% | 2.9% | 179 | 17 |
| seed 41007 | 7.1% | 7.8% | 17,477 | 14,724 |
| seed 41020 | 5.5% | 4.1% | 8 | 23 |
| seed 41012 | 4.1% | 3.7% | 36 | 134 |
| seed 31022 | 3.9% | 3.9% | 548 | 579 |

The forecast's model did not change. It had been right about a night that was run badly: on twenty of these halls with steady
links, its error went from between -13.7% and +1.5% to between -2.6% and +1.7%.

The aim of 1% to 2% is still missed. What is left is mostly a huge group's resends at one or two racks' rate, up to 8% of
the hall's memory. On seed 43146 (13.4%) the large rack also idles for 6% of the night, and that was not cured. Seed 31022
has 1.4 points in small groups, 1.0 in large ones and 0.8 in lone moves, and no rack or host binds.

## Options

Means of the gap, on sets of 19 to 29 halls. They vary by about 0.15.

| trial | result |
| --- | --- |
| the dispatcher's cure and the two shares added, with no trading | 7.7%, against 9.4% before |
| give slow hosts the calmest guests before the others choose | 10.3%; the slow hosts ended with more than they had to take |
| trade one VM for one | 6.3%; hosts that were full of small VMs stayed so, and ran out of calm ones to take |
| trade one VM for as many as its room holds; kept | 5.0%, against 6.2% for one for one on the same halls |
| charge a group's member no more of a host's time than a lone VM | level, but for one hall at 25.7% instead of 3.7% |
| links judged before their dip, and racks priced; kept | 5.8% to 5.7% with the first, and 5.3% with both |
| a price three times as steep, or four times as flat, once a rack needs longer than the links | 6.5% and 6.2%, against 6.2% |
| start the next unit whose ports are freest, among twelve | 6.4% against 6.5%, with more chatter |
| let members of groups choose racks before equally busy lone VMs, in two ways | 6.2% and 6.4%, against 6.2% |
| a small rack may take 1.2 times its even share of a stretch, not twice | 6.7% against 6.8% |
| make room by moving the smallest VM that will do | level over four seeds |

## Wrong guesses

- Seed 41006 was put down to placement. The plan was sound, and the dispatcher undid it.
- The forecast's miss was put down to its model of groups on one host.

## On new halls

Seeds 51001 to 51020 were run once, at a1ce834, and afterwards at daff9dc. The mean gap went from 5.3% to 5.2%, and the worst from
12.5% to 12.9%: no gain beyond the spread between runs. The three halls of 9,000 VMs went from 3.6% to 3.5%. The worst two have
one destination rack and one huge group, which none of this touches. The cures matter where a slow host or a small rack binds.

Two things are left to try. A huge group behind a single rack costs 9% there. And with stale traffic data and misleading labels,
chatter takes 2.7% of the links' room on a large hall with link trouble.
