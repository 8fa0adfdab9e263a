# What the checks excuse

## The problem

The audit and the outside check excused more than the promises do, so a real breach could pass.

| excuse | was | is |
| --- | --- | --- |
| a long pause | any fault of the network or a scheduler, or on any host that the group ever used, near its end; any length | a fault that overlaps it, on its source, destination, their paths, the leader or its majority; for that time and 5 s |
| a long split | any such fault on a host, any member's death, or one `blocked` read; any length | the time for which a host that holds a member had failed, and 5 s |
| a lowered budget or limit | 10 s near any shared fault; a throttle for good | 3 s |
| a shrunken room | 10 s near any shared fault | 10 s after a fault of the leader or its majority |
| a forbidden move | 10 s, or any fault at all; only its start, only outwards | 3 s and its own faults for the start, nothing for the switchover; both ways |
| a blocked VM | unless its writes were under 60% of every rate | 85% |
| a lab's budget | the spared 0.5% or 1% was room | it is not |
| bytes with no majority | a waking destination's replies | none |

The injector records whether a scheduler was a follower, and which hosts a partition cut. The outside check takes a fault to have spared the leader
if a majority was untouched and one term was led before and after.

## What then failed

With the first rows alone, seeds 1 to 500 showed no new failure. The wider operator and the judging of switchovers failed about one seed in 40.

| what | whose fault | now |
| --- | --- | --- |
| A budget was raised again, and waited for a dead destination. | the leader's | [fixed](bugs/raised-budget-waits-for-silent-host.md) |
| A group stayed split past its window. | neither promise can give way | [open](bugs/lost-member-leaves-group-split-past-window.md) |
| A VM joined an excluded group, or took its request into a new one. | the audit's | it shares a group's state at a regrouping |
| A cancelled group went on, since a member had crossed, or had died there unseen. | the audit's | a death ends a split for commands only once it can be known |
| Emptying a host asked for a guest that had since been booted elsewhere. | the audit's | such a request is in doubt |
| A start time was set while the leader's clock was 30 s ahead. | assumed by the promise | not judged for 10 s after that fault |

A split that is open when the halls are swapped, as in seed 2842 of 8f7d040, is followed into the next evacuation
(`AuditTest.aSplitIsFollowedIntoTheNextEvacuation`). That seed now draws another run.

## What is still not seen

- Another move between the same two hosts can hide forbidden compression, since a link cannot tell connections apart. Soft spreading is not judged.
- The outside check's staged group does not compress.
- A source's fault excuses a pause at any step, though it matters only at some.
- In a lab, a scheduler's fault that was not aimed at a follower is taken to be the leader's.

## The last seeds that failed

Seeds are of 7d3856f, unless another commit is named.

| seed | finding | whose fault | now |
| --- | --- | --- | --- |
| 4471 | switchovers before the start that a repeat of `evacuate` named | the ledger's | [fixed](bugs/repeat-accepts-a-start-and-ignores-it.md) |
| 2572 of 3cb4672 | a group split past its limit | the dispatcher's | [fixed](bugs/move-waits-for-mates-that-never-start.md) |
| 4216, 4871 | A staged group went on after a later start, or a cancel. One member was committed to a host that lost power before it ran there. | the audit's: that group is crossing, and nobody can know otherwise | A mate that stopped earlier counts as across while a fault keeps its outcome unknown. |
| 4031 | `return` moved a VM that had been moved into the hall and then evacuated. | the audit's, and the manual said both | Such a VM must return. |
| 4143 | Status named a rebooted guest's old host for 15 s. | the simulator's: its agents lacked the watch on guests that real ones have | They have it. |
| 865 of 1658fe1 | The run ended while a blocked group was being tried again, as it is every five minutes. | the harness's | Such a try has 60 s to end. |
| 8819 of 680fd0b | A `resolve` was refused again and again. | the leader's | [fixed](bugs/resolve-is-refused-for-a-later-listing.md) |
| 7437 of 680fd0b | A group turned round for a member whose death on a silent host could not be known, just after a mate was booted again. | the audit's: it took both changes as known, or neither | It also takes a boot as known before a death. |

## Narrowed again

A second reading found some of the new excuses wider than the promises.

| excuse | is now |
| --- | --- |
| a lost member's split behind a closed window | none |
| a death that the cluster need not know of | only faults that follow it with no gap of 30 s |
| emptying a host, for a guest that was booted again | in doubt only if the guest had been on that host |
| emptying a host, for a move back | in doubt only if it is the whole hall, or the group had been on that host or sent to it |
| a scheduler's wrong clock, for the start time | 10 s |
| the operator lifts exclusions at the end | only those of VMs that were regrouped, and of their mates |
| the operator declares hosts off for a slow command | only after `NOT_IN_FORCE` |
| the operator ends a source's outdated copy | only while the VM is in doubt |

## Held against d6cb82d

A third reading took back what was still wider than in that release.

| excuse | is now |
| --- | --- |
| a group that was found split, in a pause, before the start or outside its window | [none](bugs/found-split-group-waits-past-limit.md) |
| a death that the cluster need not know of | 3 s in touch with its host; it was 30 s |
| a mate's commit that the cluster need not know of | 3 s in touch; it was 10 s |
| emptying a host, for a guest that was booted again | in doubt only until the boot can be known, or while it is dead |
| a pause that a fault overlaps | only if it ends within 5 s of that fault, in the outside check too |
| a move that begins for a dead guest | only the record of one that is carried over from an earlier evacuation |
| a blocked VM's retry at the end of a run | The run goes on under the audit until that try is 60 s old. Nothing is waited for afterwards. |

Three checks were wrong, and were replaced. Seeds are of d55b6fb.

| seed | the check | is now | test |
| --- | --- | --- | --- |
| 10508 | A dead member's window bound its group only if that member was booted again later, which nobody can know beforehand. | It binds unless the member was dead at the stop. One that dies in the switchover now counts too, by the time of its death and not of its stop. | `WindowsTest.aMemberThatIsShutDownHoldsNoGroupThoughItIsBootedLater` |
| 20148 | A second `return` was not to move VMs that a first had left behind, though the manual says that it does. | They must return. | `WayBackTest.aSecondReturnFinishesOneThatWasGivenUp` |
| 20322 | A split was not seen before an evacuation's first `evacuate`, though `move` works then. | Only its length counts from there. | |

## Seeds that failed then

Seeds here are of de6bdf6, unless another commit is named. Of its 30,001 to 32,000 and 50,001 to 53,500, 11 fail. A thousand take about 175 s on three cores.

| seed | finding | open bug |
| --- | --- | --- |
| 30699, 30890, 30934, 31159, 31299 | `affinity` | [lost-member-leaves-group-split-past-window](bugs/lost-member-leaves-group-split-past-window.md) |
| 30978; 1856 of 2956e01 | `safe-racks`: a host that was declared off was powered on again, and a guest was booted there before its agent could reach a leader | [live-host-is-taken-as-off](bugs/live-host-is-taken-as-off.md) |
| 21573, just before 655ab17 | `affinity`: a group that was found split waited for its window | [found-split-group-waits-past-limit](bugs/found-split-group-waits-past-limit.md) |
| 31934 | the night never ends | [staged-group-crosses-and-returns-for-ever](bugs/staged-group-crosses-and-returns-for-ever.md), since fixed |
| 31963 | `safe-racks`: a guest was booted 0.8 s after its host was declared off, and lost power 0.9 s later | the second kind |
| 31998 | `affinity`: files made a group of VMs in both halls, and one's window opened 175 s later | the third kind |
| 53355 | `affinity`: a member was lost twice, and the leader's clock leapt past the window | the first kind |
| 112 of de41158 | `affinity`: files made a group of VMs in both halls, and one's window left too little time | the third kind |
| 783 of 76b41f8 | the events lack a safe rack: the run ends 0.8 s after a [suspended split](bugs/mate-crosses-during-reboot.md) does, and the leader looks for safe racks once a second | none filed; to look again at once is untried |
| 52680 | not traced, as it no longer failed | |

The seeds of the first kind pass since groups keep a reserve in their windows. Seed 112 then failed alike, by another way in.

In the second kind the leader receives exactly what it would from a host that is still off. The promise assumes that the operator's word is
true, and the audit of d6cb82d excused any guest for 30 s after its boot. That excuse was not put back.

## Replaced after f16facc3

[The seeds](bugs/untraced-seeds.md) are of that commit. Each test of the audit shows both sides: the case that it now passes, and the nearest breach.

| seeds | what was wrong | is now | test |
| --- | --- | --- | --- |
| 643630 | Files that split a group counted from their answer, though they are in force once logged. | A split may permit a move from their sending. Its length still counts from the answer. | `filesMaySplitAGroupFromTheirSendingAndNoSooner` |
| 73606, 109881 | A read from before a guest's boot was taken for its last status. | Such a read says nothing. With no later one the verdict is unknown, unless the halls changed within the 30 s for finding a guest. | `aReadOfAnEarlierLifeSaysNothingOfTheNext` |
| 205569 | A booted guest's mates had to be asked for from the instant of its boot. | They have the 3 s in touch that every other boot has. | `theMatesOfSuchAGuestAreAskedFor…` |
| 72955 | The silent host on which a guest had died was forgotten when the halls changed. | It is remembered while it stays silent. | `emptyingASilentHostMayAsk…` |
| 71163 | The hosts that a VM "has run on" lacked those of its boots. | They have them. | `needsKeepAVmOffEveryHost…` |
| 783, 101167, 107565, 642676 | The events had 12 s to catch up, but not for a rack that became safe within those 12 s. That happened often, since a short night ends about when a lost member is given up. | The 12 s start again. | |
| 72921, 101732, 102486 | The end of a run waited only for those members of a retry that had already begun. | It takes in the others, for the same minute. | |
| 640953, 204109 | The operator knew that files may not add to a crossing group, but not that one which awaits a member is crossing. | It waits for that too, up to `max_split_s`. | |
| 303860 of f8281eb3 | Files had to be refused for putting a due VM in a cancelled group, though the cluster could only count it as across. | Not while the host on which it died is silent. | `aVmLosesItsRequestToNewMates…` |
| 325583 of d55baae7 | A boot in the place of a committed copy made a split that was found, though it lands the move. | It may count as a move. | `aMemberThatIsBootedInPlace…` |
| 1436, 332113 of e76281d1 | An old move that ended while a `return` was on its way counted in the new evacuation. | The new one begins at the answer, or with its first move. | `aMoveMayEndWhileAReturn…` |
| 349655 of b8cc76ee | A read of safe racks was held against a guest that its tenant later booted there, when it turned back to that host. | That guest may turn back to that host. Later reads bind. | `aSplitGroupMayTurnBackToWhere…` |
| 356668 of 0c3abcf1 | A command had to bind a dead mate that the files had dropped with its host, and that came back in no group. | It need not bind that one. | `aCommandMayMissADeadMate…` |
| 311727, 312473 of 0670738f | The operator never tended a guest in doubt whose copy was whole. | It follows the runbook. | |

`windows` changed with its promise: a member of a split group may cross late. So a closed window no longer bears out such a group's block.

### A word that goes stale

In 641041 and 107859 a host that was declared off regained power, and a guest booted there before its agent reached a leader. There were three ways on.

- **Call no rack safe on the operator's word.** The audit would pass, since it reads only `safe`. But a hall with a dead host could never be finished.
- **Excuse such a guest in the audit.** Then a real lab in which that happened would pass too, and somebody should hear of it.
- **Keep the word true.** The promise assumes that, and the simulated operator already avoids a false `resolve VM`.

The third was taken first (f8281eb3), and took that case out of the seeds. That hid a fault of the product. With the workload back, one
seed in 4,000 failed (701328 of 0de93981). Its wrong read came before the agent had dialled, but the trace also showed the agent connected
for 0.1 s before it joined, and its first request to join lost. The word still stood then. Such a host is now unknown.

For the time before that, the second way was then taken (afa5dce5), which widened an excuse. That is undone: the word covers no guest that
was booted after it. What afa5dce5 tightened stays, so an answer must say that it rests on the word.

The claim that no product could pass was wrong. A host with power answers a dial long before its agent has joined, and the leader dialled
only once, when the word was given. It now dials at each read that rests on the word (`PowerProbes`).

- A host that is off never answers, so such a read takes 0.25 s longer. Dialling in the background would cost reads nothing, but leave a
  window as long as its period.
- `--anyway` is now logged, since a firewall that answers would otherwise keep the rack unknown for ever.
- The simulator lets only an agent's open port answer. A real kernel's reset counts too, so the simulated product is the weaker.

A host that regains power and boots a guest while it is cut off still sends what a dead one does. The audit fails such a run, as it should.
