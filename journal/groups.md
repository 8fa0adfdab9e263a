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

## What it came to

On the twenty halls that this was tuned on, the median gap to the limit fell from 5.2% to 4.0%, and the worst from 16.9% to
15.1%. Their throttle seconds fell from 29,900 to 20,700. A fixed count is still faster on six of them, where it was on seven.
Twenty new halls have a median of 4.9% and a worst of 19.7%. Their worst three are held up by destination racks, which
points at placement: it fills hosts evenly and knows nothing of which rack will set the end until that rack is 60% booked.
