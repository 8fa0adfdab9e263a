# Parking, instead of starting again

## The problem

A move that the model said could not converge was parked for 20 s, and then aborted. Anything that came back more often than
the copy took therefore undid it for ever. Only a room of exactly 0 was waited out, so a worse surge gave a better night.
Figures are the audit's, from one simulated run each.

| site | 2427b3e | parking |
| --- | --- | --- |
| `surge-group`: tenants fill the link for 30 s in every 230 | 0 of 40 VMs in six hours | 521 s, no abort |
| `surge-once` | 866 s, 40 aborts | 486 s, no abort |
| `busy-spell`: a guest of 256 GiB that may not be throttled | never moved, 144 aborts | 228 s, as `fixed:2` |
| `surge-lab`: 15 s of room in every 55, and hot sets that fill memory | never moved | 67 s; 68 s on real processes |
| `small-hot-group` | blocked after 50 aborts | 26 s |

## What was chosen

**Starting again is never cheaper in bytes**, since what is dirty is at most all of memory. A parked move costs only its room
on the destination and its lanes. So it is aborted for three reasons: a fresh start can do what it cannot (staging, or a faster
host), it has held its place for ten times as long as the kept copy is worth, or it has sent all the bytes that it may.

**A dip is told from a guest's fault** by judging twice: on the present room, and on the highest of the last five minutes. Before,
a surge called every strict guest `blocked`, with advice to loosen its limits, and could split a group that only had to wait.

**Round one goes on while a move is parked.** Pages outside the hot set are sent once whenever they go. Without that, `busy-spell`
would stand still for a third of the time.

## Dips that undo the copy

Parking alone cannot move `surge-lab`: its guests rewrite all their memory in a dip, and no calm is long enough for the group.

| design | time | throttle s |
| --- | ---: | ---: |
| after a dip has undone the copy, judge on the mean rate over dip and calm, and throttle through both | 124 s | 566 |
| and a group that is throttled from its start keeps that throttle through the first dip | 121 s | 765 |
| and at its limit, since no rate carries its writes meanwhile | 67 s | 360 |

I expected the second to halve the time. At 96% each guest still rewrote a third of its memory in the dip.

The test for throttling from the start first weighed the saving against the night at the present room. In a dip that night looked
tiny, so `surge-once` was throttled for 3,840 s. On the usual room it is 1,133.

## Members that take turns at being busy

On one troubled hall in 500 (seed 61390), a group of 36 with seven bursty members and a throttle limit of 30% never moved. Each spell
parked all of it, and the calm members' hot sets filled again. Calm members now stay caught up on spare rate, so only the busy one's
hot set is left when it calms. That hall then ends, though late: 4,008 s against a deadline of 2,820.

## Small, busy hot sets

Ten guests that rewrite 54 MB at 2,000 MB/s can stop only with all of it left, and then need 91% of the link. Each was held at a
rate from the model, first come first served, so the last was always short. Samples cannot even give such a rate, since they saturate.

A group with no rate to spare now shares it in proportion to what each member has left. All final copies are then equally long, and
the group behaves as one guest, with no estimate of its writes.

## What parking broke

Ten thousand fault seeds and the forecast's halls found three faults.

- A group that dips kept undoing was `blocked`, and held its attempts for an hour. It is now given up like any other.
- Admission judged on hosts' rated speeds and the watch on their measured ones, so a staged member was started and given up until its group
  had been split for too long. A move is now judged on rated speeds until it has begun, since only a copy can measure a host anew.
- A member that needed 92% of its host lost the port for a second in every ten, and was each time waited for afresh, so its mates never
  started. The wait is no longer renewed: that hall takes 878 s, not 1,719. Its plan says 670.

## Verdicts that came and went

Three of 2,300 troubled halls ended with VMs neither moved nor blocked (seeds 61390, 62495 and 64337). Each had the right verdict most of the time,
and lost it whenever nothing renewed it: a stop for chatter lapsed in every surge, and a group's block in every calm between its busy spells.
A verdict now stands until something disproves it. Links with no room for five minutes block every VM too. Two of the halls end `blocked`, and one is emptied.

## Guests that barely keep up in a dip

A hundred quiet guests wait behind busy ones, and tenants leave little room for 250 s. The table counts the quiet ones that cross meanwhile.

| in the dip | before | after | why |
| --- | ---: | ---: | --- |
| one guest writes 400 MB/s, with room for 300 | 1 | 28 | it was parked, but the chatter guard went on waiting for its commit |
| a group writes 400 MB/s, with room for 450 | 0 | 37 | it converged by the model, so it had first call on the links |

A group now yields once a dip has halved the headway that its bytes make, for a minute. Yielding at once made 1,000 troubled halls, whose dips
last 45 s at most, 0.4% slower on average and one 84%.

## What it does not cure

Of 150 random sites with harsher dips, flaps and spells, ten were not emptied. Each has a declared group that cannot commit at once within
its throttle limit, and forbids staging, so it stays. Eight end `blocked`, and two were still trying when the run ended. A fixed count, which commits VM by VM, empties six of them.

## The thresholds for retries and dips

| what happens | the response |
| --- | --- |
| a copy makes no headway over four rounds | more bandwidth, and the longest final copy allowed |
| that happens again | the busiest writers' speed is halved each time, down to their limit |
| it happens ten times | it is parked and `blocked` for 20 s, twice as long each time, and aborted once that passes 5 minutes |
| a VM has sent ten times its memory, and its group's once | it is aborted, and tried again after a back-off |
| a host is silent for 30 s, or a copy has been stuck for 40 s | likewise; after two failures another destination is tried |
| five attempts fail to converge or to switch over in time | `blocked`; tried again after any command, or after 30 minutes, and twice as long each time |
| twelve attempts fail for any reason | `blocked` with the last reason; likewise, from one minute |

A **dip** is room below its highest of the last 5 minutes, unless you lowered the budget yourself. A move that cannot
converge for now is parked, and keeps what it has copied.

| what happens | the response |
| --- | --- |
| a dip keeps a unit from converging or starting | It waits, and is neither `blocked` nor staged for that. A group that was throttled from the start stays throttled, for up to 2 minutes. |
| a dip leaves it barely able to keep up | After a minute it gets only the rate that no other move wants. |
| the paths between two halls have no room for 5 minutes | Every VM that needs them is `blocked`, with the cause, until there is room. |
| dips keep undoing what is copied between them | It is throttled through them if that makes it converge. If not, it is staged where allowed, or else `blocked` while it goes on trying. |
| its guests turn too busy | It is parked, and `blocked` after 20 s. It goes on as soon as they calm down. From the second time, it stays `blocked` while it tries. |
| it has been parked four times, and gets nowhere | It is `blocked` while it goes on trying, until it moves or you give a command. |
| they stay too busy | It starts again if staging or a faster destination would help. Otherwise it is aborted after 5 minutes or more, which frees its destination. |
