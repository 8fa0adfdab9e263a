# Declared groups: together or staged

## The problem

A group that commits in one record can never be left split. But all its members must be ready at once, and one that
is ready early resends what it writes while it waits.

## Together against staged

One run each of `waves simulate --allow-staging`. Staging every group is `-Dwaves.trial=staged` in commit 00ef028,
removed in 19135db. Cells are the ratio, chatter in TB, and throttle seconds.

| site | together | every group staged |
| --- | --- | --- |
| `write-heavy` | 1.097, 3.10, 475 | 1.095, 3.58, 251 |
| `waves generate --vms 800 --seed 12` | 1.111, 0.48, 64 | 1.102, 0.49, 22 |
| `forty-group` | 1.060, 0.015, 0 | 1.049, 0.030, 0 |
| `fourteen-together` | 1.167, 0, 621 | 1.327, 0, 0 |

Together costs 0.2% to 1% and keeps the promise through any outage, so it is the rule. `fourteen-together` is faster
together only because it must then be throttled. Staging is kept for groups that cannot commit at once.

## Timing the members

The first design started a member once its own time matched the longest that any begun member had to go, and
shared a closing group's rate in proportion. It met the small sites and failed on generated halls:

- A parked member's time to go never falls, so the last members were never due. Groups sat for thousands of seconds.
  Members now wait only for those in their first round.
- Every member was held at 1.25 times its writes, so on a rack uplink that was 80% full the last two got nothing.
  Members now catch up in turn, those that refill their hot set slowest first, and margins come from what is left.
- One member hovered just above a 20 ms final copy and kept its mates parked, so the group never counted as closing
  and nothing corrected it. An 8 GiB guest sent 1,718 GB. The watch now begins once every member is past round one,
  and bytes are bounded for each VM.

Planning a group's starts on all the links' streams was too hopeful, since streams come free one by one. Counting on
70% of them took `huawei` from 1.0357 to 1.0351, and 50% was no worse. Ranking a group by the writes of members that
had not begun made things worse (1.122 to 1.126 on a generated hall).

## When to throttle

A throttle of 90% costs hardly more throttle seconds than the least that converges, since the move ends so much
sooner. What matters is when it begins. Throttling from the start of the copy wherever that saved a fifth of the
guest's memory cost `write-heavy` about 800 throttle seconds for under 0.3% of the night. It now happens only where it
saves 2% of the night, as on `fourteen-together`, and `write-heavy` takes under 500.

## A timetable for the members

Each VM's resent bytes were split into what it would resend alone in its quietest spell, what its spell added, and what
waiting added. On generated halls with room for three streams, the waiting of groups of 8 to 200 was most of the gap to
the limit: up to 5.8% of the hall's memory. Charts of single groups showed four faults.

- Members were parked as round two began. That round then holds all of round one's dirty pages, and the guest dirties
  them again, so a full hot set went twice. They are now parked half a second short of the end of round one.
- The busiest went last even where they would fill their hot set anyway, and the last places were wasted on them.
- Everyone caught up at the end, so the members that started last still waited for all the others' pages.
- A group counted on half the links. Its gaps let in other moves, which it then parked for minutes.

56c5681 replaces that with one backward timetable of first rounds and catching up. Ratios, one run each, in the order
in which the steps were added; they vary by about 0.003 on the small halls. The seeds are those of `bench/nights fresh`.

| step | `write-heavy` | seed 9008 | seed 9013 | seed 9017 | seed 9015 |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 1.095 | 1.156 | 1.130 | 1.129 | 2.634 |
| timetable on all the links, parking before round one ends | not run | 1.136 | 1.123 | 1.119 | 2.554 |
| members take free streams a turn early; ranks weigh what is left to send | 1.094 | 1.132 | 1.114 | 1.116 | 2.547 |
| a group that the links hold up leaves no gaps | 1.091 | 1.131 | 1.115 | 1.115 | 2.531 |

Two versions failed outright. In the first, members that were being held counted in the timetable, so its length never
fell and the rest never started: 124 of 300 VMs were left blocked. In the second, a member with much to send took the
rate of those already ready. They lost their throttles with it and filled up again, and a group of 48 was given up
five times. Members that are catching up now get their hold rate before anyone gets more.

What gained nothing, and is not in the code:

| trial | result |
| --- | --- |
| fill a large group's gaps only with lone VMs that add no chatter | level: a geometric mean of 1.2630 against 1.2628 on 15 halls |
| keep one calm VM in flight to take the odd part of a stream | level on time (1.2645 and 1.2623 in two forms), and up to five times the chatter |
| count on 75% of the links, with ranks wholly by what is left to send | 1.305 against 1.295 on 13 halls |
| throttled members catch up last, the largest hot set first | up to 16% fewer throttle seconds, for 0.2% more time on ten halls |
| catching up weighted 1 or 4 instead of 2; starts 0% or 8% early instead of 3%; finer ranks | within the spread between runs |

The rest seems to be the price of one commit. I tried to prove that with a second lower bound: at each time before the
commit, only so many members' bytes fit in what is left, and the others are already paying. It accounted for a tenth of
the waiting (0.3 of 3.9 points on seed 9017), since it ignores catching up, so it was dropped. The benchmark instead
runs each hall again with no groups declared.

## Turning back

An outside check gave two members of a split, staged group a pause limit of 1 ms. One copied for 31 s without ever
being stopped, and the group stayed split for 98 s where 40 were allowed. The member had rate and little left, so it
never counted as stalled. A member now does once it is 2 s later than half as long again as predicted. The same reading
showed that a group past its last chance never turned back at all, nor did one that was split on its way home.

## What the first timetable came to

On the twenty halls that this was tuned on, the median gap to the limit fell from 5.2% to 4.0%, and the worst from 16.9% to
15.1%. Their throttle seconds fell from 29,900 to 20,700. A fixed count is still faster on six of them, where it was on seven.
Twenty new halls have a median of 4.9% and a worst of 19.7%. Their worst three are held up by destination racks, which
points at placement: it fills hosts evenly and knows nothing of which rack will set the end until that rack is 60% booked.

## Where the rest went

Each night's gap was split again, this time by replaying its schedule: idle links, room lost to chatter, and each unit's
resends beside what its members would resend alone. Allowances and TLS take 1.0% of every night. On 49 halls without tight racks, groups
of over thirty took up to 6.0 points more, smaller groups up to 3.0, and lone VMs under 1 on all but three.

To see how much of that was ours, single groups were put into a fluid model and their order of first rounds and catching up was
annealed. It sent 5% to 25% less again than the dispatcher for most groups, and 30% to 43% less for the largest throttled ones. The
latter gain was no use: it caught the throttled members up early and kept them throttled. So most of the cost is the commit's.

## A timetable with both stints

The first timetable gave a member one place, for all that it would send alone. A large group spends its last minutes
catching up, so the members that it put last in fact waited for minutes, and small hot sets were sent several times. 9e2cde1
lays both stints on a fluid model, in which members that are held ready take rate from the others.

Busy spells moved a small hall's ratio by a point from one trial to the next, so these trials froze every guest and link at
its first figures. Cells are the mean ratio and total throttle seconds of thirteen such halls, one run each. The mean varies by about 0.0005.

| step | ratio | throttle s |
| --- | ---: | ---: |
| before | 1.1168 | 14,336 |
| both stints; a member goes early only if that saves the group more than it costs | 1.1138 | 11,976 |
| a group ranks by what a delay would add, so that it no longer parks lone moves while its hot sets are full | 1.1133 | 12,021 |
| a throttle leaves a twentieth, not a fifth, and its seconds have a price in the timetable | 1.1117 | 12,215 |
| nearly ready members get only their hold rate | 1.1095 | 11,255 |

The last row includes the sampling below, which alone gave 1.1112. It also removes the cause of an abort that was seen once: on a
rack that a group's writes filled to 85%, the ready members' margins left nothing for one that had yet to catch up. Real QEMU later showed that a throttle of 99% stalls the copy too, so it now stops at 95% where it can.

Later steps, each on the halls that it concerns:

| fault | cure | result |
| --- | --- | --- |
| A throttle from the start was weighed as if all members were clean, so it began two minutes before a huge group's commit. | weigh it from what is dirty now | 42,072 to 34,520 throttle seconds on 49 halls, at the same ratio |
| A group behind one rack was laid out on all the links. | lay it on that rack | 1.6704 to 1.6648 on 32 halls with tight racks |
| A spell that began in round one was noticed after round two. | sample moves every 3 s | 1.1031 to 1.1002 on sixteen halls, some of it luck |
| A group behind one slow host left gaps, and a host of one stream was left until too late. | keep the port; count such a host from 65% of the night | 1.5916 to 1.5860 on 26 halls with unlike hosts; four gain 3 to 5.5 points, and a few lose up to 1.6 |
| A huge group waited for a quiet spell while its peers crossed. | [it goes in its turn](quiet-spells.md#groups-that-outlast-a-spell) | seed 31020 from 1.143 to 1.097 |

Tried, and not in the code:

| trial | result |
| --- | --- |
| narrower throttles: free the calmest until the group's writes take 60%, 70% or 80% of the links | 13%, 18% and 16% fewer throttle seconds, for 0.17, 0.32 and 0.51 points |
| wider ones, down to 60% | 0.11 points on average and 1.0 on seed 31005, but it slows guests that convergence does not need slowed |
| throttle seconds priced at 100 or 400 MB, not 200 | 0.08 points better with 16% more of them; 0.05 worse with 2% fewer |
| let a lone move overtake a long group, by comparing the two costs | no better than the new rank alone |
| count hosts of one stream from 53% or 43% of the night | no better on average, with more chatter |
| begin no move on less than 90% of a port | seed 31022 from 1.108 to 1.133, with aborts |
| catching up weighted 1.3 or 3; bids averaged over none or all of the places left | within the spread |

## A bound that counts the commit

The earlier attempt at a second bound treated each moment apart, and left out catching up. `bench/one_commit.py` prices the links'
bytes by their time before the commit, and lets each member find its cheapest way alone; any prices give a true bound.
For unthrottled groups of 20 to 100 it comes to about half to four fifths of what they really resend, where each member alone gives
an eighth to a half. It is weak for groups that need a throttle, since it must let the throttled members write nothing
at all after round one, however many throttle seconds that would take.

## Wrong guesses

- Overlapping groups, restarts and groups begun just before link trouble were all suspected. None mattered, but for overlap on
  one slow host.
- The new timetable was expected to gain most on huge groups. At first it gained nothing there: the loss was in how the
  rate was handed out, not in the order.
- Counting slow hosts sooner first seemed to gain nothing, because the trial left out hosts exactly as fast as a stream.

## What the second timetable came to

Ratios at 481c44d and 83a28cb, on halls that it was tuned on. The later commit also has cheaper handovers and a new placement.

| seed | limit | with groups | before | after | gap before | gap after |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 31005 | 1.034 | 1.073 | 1.134 | 1.115 | 9.6% | 7.8% |
| 31020 | 1.026 | 1.054 | 1.125 | 1.097 | 9.6% | 6.9% |
| 31011 | 1.027 | 1.039 | 1.099 | 1.092 | 7.0% | 6.4% |
| 31015 | 1.068 | 1.077 | 1.121 | 1.112 | 5.0% | 4.1% |
| 31018 | 1.078 | 1.090 | 1.132 | 1.116 | 5.0% | 3.6% |
| 31002 | 1.069 | 1.078 | 1.121 | 1.114 | 4.8% | 4.2% |
| 31013 | 1.030 | 1.040 | 1.075 | 1.072 | 4.4% | 4.0% |
| 31022 (before: 08e5ad2) | 1.068 | 1.068 | 1.110 | 1.110 | 3.9% | 3.9% |

The aim of 1% to 2% is missed on all of them. `six-hundred` went from 1.139 to 1.143, with more moves parked at once; the cause
was not traced. [Twenty new halls](runs/nights.md#fresh-halls) have a median gap of 3.4%. Their worst, 21.7%, was not
worked on: placement leaves its small rack 55% full.

## How much is left in the timetable

The replays of eighteen small halls were split once more. On those that the links hold up, allowances and TLS take 0.9 to 1.0
points, chatter during a tenants' surge up to 0.8, and busy spells up to 0.9. The rest is mostly members waiting for their groups:
1.6 to 2.7 points, or 4 to 6.5 where one group is a quarter of the hall or more.

Two trials bounded what a better order could gain. Both used twelve halls with their rates frozen.

- A random search over each member's two bids, 40 steps a member, lowered the timetable's own prediction of a group's resends by
  8% at most, and usually by under 4%. The nights did not change: a mean ratio of 1.1228 against 1.1227.
- Giving the dispatcher every true hot set saved 0.11 points of bytes and 13% of the throttle seconds. A hot set that takes minutes to
  fill does not show in 10 s, and was taken to be all of the guest's memory.

So the order is near the best that its model knows, and the gap stays. These small gains were kept:

| fault | cure | result |
| --- | --- | --- |
| A group's first members fill their hot sets anyway, yet 30% of their writes counted in its rank, so it parked lone moves for minutes. | count 10% | about 0.05 points on nineteen halls; 5% and 15% were within the spread, 0% was worse |
| Slow hot sets were unknown. | sample for up to 50 s | 5% to 15% fewer throttle seconds, depending on the halls |
| Throttled members were ordered by their hot sets. | order parked ones by what they have left | 5% fewer throttle seconds |

Mean ratios and total throttle seconds, one run each, on halls from seeds 41001 to 41020 and 42001 to 42040, which were tuned on.
The first is main shortly before d7663b9, and the second 8d39a5f.

| halls | before | after |
| --- | --- | --- |
| nineteen without tight racks | 1.0924, 41,348 | 1.0916, 37,521 |
| sixteen with tight racks | 1.7463, 41,952 | 1.7382, 37,470 |

Ten of the 35 got worse or stayed level, the worst by 1.3 points. At daff9dc the first row's ratio was 1.0920, so its gain is hardly
more than the spread.

Tried, and not in the code:

| trial | result |
| --- | --- |
| Put off a calm member's throttle while holding it costs less than 100 MB a throttle second (7e6b215, removed in 8d39a5f). | 9% fewer throttle seconds for 0.06 points; at 200 MB, 19% for 0.19. That is much the same trade as a narrower throttle. |
| Pull an uncertain hot set towards a quarter of the memory. | 0.10 points worse |
| Order every waiting member by its predicted backlog. | level, with no fewer throttle seconds |

The long sample was run only in the simulator, not on QEMU. A 90,000-VM night at 8d39a5f aborted one group: a strict member's busy
spell began before its turn, and its destination was too slow for that. The group crossed at its second attempt.

## The thresholds for staging and throttles

A group is staged only if staging is allowed, it cannot commit at once within its throttle limits, each member could come back, and its split is
predicted at half of `max_split_s` or less. That is judged on the room that its own chatter would leave, with its
members split in the worst way. One group is staged at a time, in the forecast too. If it stalls, it moves back while
there is still time to, and tries again after a back-off. After five such turns it is `blocked` for 30 minutes, and twice as
long each time, or until its limits or a budget change. If the way back stalls as well, it goes on at its last chance.

A guest is throttled only if it, or its declared group, would not converge otherwise, or not within its window. The throttle is deep and short,
and begins after the first round. It passes 95% only where it must, since QEMU then stops the guest for 0.2 s or more at
a time. A group is throttled from the start of its copy only if that shortens the night by 2%, and for two minutes at
most by prediction.
