# Seeds that failed, and their causes

About 2 seeds in 1,000 failed `bench/faults` at f16facc3. Seeds here are of that commit unless another is named. Any
change to the product shifts a seed, and one that then passes proves nothing. So each cause has a scripted test, and no
test names a seed.

## How they were traced

`bench/faults SEED` prints some 10,000 lines. Two filters made them readable. One kept a group's members, the faults and the
operator's commands. The other added each change of a member's record in the ledger. With both, most seeds took minutes.

Most failures were of a few kinds, and the most alarming were the checker's. Both "dropped requests" were, as was one of the
two moves in a pause.

## The product's

| seeds | what happened | test |
| --- | --- | --- |
| 101967, 108825 | A lost member's met request was cleared when files dropped its host. When files listed it again, it counted as a new guest in a hall that is being emptied, and took its group along. That undid the group's acknowledged `move --back`. | `ReturningMembersTest` |
| 643251 | Files revived a member on a host that was declared off, with its old mark of having been seen. Between that agent's return and its first listing, the group counted as seen in both halls, and began to copy in a pause. | the same |
| 70319 | While a group awaited a member, true files that listed a dropped host again were refused for putting it "in a new rack". | the same |
| 103779, 205623 | A host that the files had dropped was silent, and [its rack was called safe](dropped-silent-host-leaves-rack-safe.md). | see there |
| 112, 71495, 72635, 103332, 106517, 106882, 107567, 204875, 640563, 640873, 642289 | A group was split when [its window closed](lost-member-leaves-group-split-past-window.md), and stayed so. | see there |
| 71381, 101175 | A group that was found split waited for a window that opened after its limit, and status did not say that the limit would pass. | [see there](found-split-group-waits-past-limit.md) |
| 70609 | After its fast destination had lost power, a staged group's members were booked on a slow one, and blocked. The search for faster hosts added up their writes, though they cross in turn, so it never found room for all. | `StagedGroupsTest.membersThatCrossInTurn…` |
| 205876 | The dispatcher threw, since a plan that was being replaced named a host that the files had dropped. | `DispatchTest.filesMayDropTheHost…` |
| 71504, 101487, 109516 | The leader's clock was wrong at `evacuate`. It now refuses such a command. | below |
| 72874 | A source obeyed an order to stop that had outlived its leader. It now refuses one. | below |
| 311210 of 0670738f | A restarted agent's resume was refused, and the source had lost its copy. Status advised `resolve`, which would have destroyed the only one left. | `DoubtTest.noWordEndsTheOnlyCopy…` |
| 318850 of 0670738f | A found split's window opened at 145 s of its 150, so status gave no warning. | `PlanAndNightTest.aGroupThatIsFoundSplit…` |
| 324186 of d55baae7 | An agent ignored a guest's end, as it still remembered a finished move of that name. The leader found the VM in that old listing 16 s later. | `SightingsTest.aGuestThatComesAndGoes…` |
| 326404 of d55baae7 | Stale files revived a member on a dead host. Its mates moved back into the hall to join it. | `ReturningMembersTest.noGroupMovesBack…` |
| 332513 of e76281d1 | One member that was booted in the other hall closed its whole group's way back. | `RebootedMemberTest.aMateThatIsBootedAcross…` |

The first scripts for 101967, 643251 and 70609 all passed on the faulty code. 101967 needs the host to be declared off and dropped twice. 643251
needs the agent back and its listing late. In 70609 a lucky sample of the writes ends the block after a minute, so the test must look early.

## The checks'

[What the checks excuse](../excuses.md#replaced-after-f16facc3) has each replacement.

## The rarest

Each of these came once or twice in some 80,000 seeds.

| seed | what happened | the fix | test |
| --- | --- | --- | --- |
| 330218 of e76281d1 | The leader's clock and the source's had both jumped ahead, and a guest stopped 0.4 s before its window. | Where the two hosts differ, up to seven are asked. Needing both would let one wrong clock cost a window. Idle hosts' last reports would not do: they send none. | `WindowsTest.aLeaderAndASource…` |
| 309950 of f8281eb3 | A guest was rebooted twice in mid-copy, and then lost on two destinations. That made three destinations, which blocked it for half an hour. | Only failures at the same end count together. Forgetting them at a reboot was not chosen: a guest that each copy crashes would be crashed for ever. | `ImpedimentTrackerTest.aGuestIsGivenUpOnly…` |
| 900236 of 4e95343a | Two members converged only compressed, behind one slow port. One crossed, and the other could not. The first one's new host had too few cores to compress it on the way back. | A group is staged only if each member would converge on its way back. | `CompressedNightsTest.aGroupIsStagedOnly…` |
| 367820 of 4e95343a | A member died at its destination just after its commit, and stayed in doubt. The ledger counted it as across, so its mate crossed before a later start time. | The product was wrong: `resolve` would have resumed that member at its source, apart from its mate. A pause or a start now holds a split that rests only on such members. | `DoubtTest.noMateCrosses…` |
| 362365 of 4e95343a | Files that were not yet answered put a VM in a group whose mate had died on a silent host, so it began to copy in a pause. | d68f9b2f joined two excuses of the audit, and was undone. The product was [mended instead](files-lift-a-pause-for-a-dead-mate.md). | see there |

## Not mended

- **Faults that waste one copy after another** (72244; 326334 of d55baae7). Three or four destinations in a row died at the switchover of one 16 GiB member
  of a group that was found split. Each copy took 57 s, of a limit of 150. A failed node excuses its own time, but not the copy that it wasted. Taking the
  found member back instead was tried, and did not help: no host may take it, since the other member's host counts as left once a commit from it was reverted.
  Nothing else is left to try. A copy dies with its destination, so no order of moves keeps the limit against a fault at each switchover.
- **A burst after a short cut** (348440 of b8cc76ee) has [since been traced and mended](short-cut-lands-two-allowances.md). A like case was traced and mended (277 of 38e7eef4):
  the burst that tenants must bear was reckoned from a budget that the operator had raised to the whole link. It now goes by the site's.

| commit | seeds | failed |
| --- | --- | ---: |
| f8281eb3 | 300,001 to 310,000 | 6 |
| 0670738f | 310,001 to 320,000 | 11 |
| e76281d1 | 330,001 to 340,000 | 3 |
| b8cc76ee | 340,001 to 350,000 | 2 |
| 0c3abcf1 | 350,001 to 360,000 | 1 |
| 4e95343a | 360,001 to 370,000 | 2 |

No search of 10,000 has yet passed whole.

# First readings

These were written before any of it was mended. Their seeds are of 01573503.

## 72955: a rebooted VM was asked for by its old host

**Seen.**

1. At 13.3 s a-0000 loses power, and vm-00001 dies with it. The host is declared off at 26.2 s. Files drop it, and
   later files list it again.
2. At 40.9 s the VM is booted on a-0002. Status goes on naming a-0000.
3. The fifth evacuation begins at 45.8 s. Everything is cancelled at 69.5 s.
4. At 71.6 s an `evacuate` of a-0000 is acknowledged. The VM's status goes from unrequested to waiting.
5. At 82.7 s a-0000 is declared off again, and the ledger finds the VM on a-0002. Its request stands, and its move
   begins at 92.4 s.

In the audit of that evacuation the VM's stays lack a-0000, so `Steering.mayBindAnyway` does not count step 4 for it.
With the method patched to count it, the seed passes.

**Inferred.** The files that listed a-0000 again ended the word that it was off
([by design](off-host-outranks-fresh-files.md)), so the ledger kept the VM there.

**Cause.** The checker allows for a cluster that knows a guest only by the host of an earlier life. But
`GuestHistory.state` hands only the last run on to the next evacuation, so `wasOn` and
`Steering.mayKnowOnlyAnEarlierLife` lose that host when the halls change.

**Harm.** A VM leaves the hall from a host that the operator did not name. Status had it on the named host, which is
[a known issue](status-names-wrong-host.md).

**To avoid it,** declare a dead host off, and take its VMs out of later files.

**Fix needed.** Hand on the hosts of earlier lives, for as long as the cluster cannot have heard from them.

## 73606: a dead VM's status was held against its next life

**Seen.**

1. vm-00000 is asked for, and its tenant shuts it down at 5.2 s.
2. At 49.2 s files leave out its host, a-0001. At 52.1 s the VM is booted there, and the ledger notes a guest on a host
   that the files lack.
3. At 53.8 s files list the host again and swap the halls. That ends the evacuation, 1.7 s after the boot. The ledger
   sees the VM 0.03 s later.
4. The checker judges the VM by a read that was answered at 51.9 s, before the boot, and says that it is unrequested.

**Cause.** `GuestHistory.add` discards reads that say "unrequested" for 30 s after a boot, but keeps those from before
the boot. `ProgressCheck.check` takes the last one that is left for the state of the running guest.

**Inferred.** No request was lost: no listed host ran the VM while the evacuation lasted. The seed does not show what the
product would have done had the halls stayed.

**Harm.** None was seen, so there is nothing to avoid.

**Fix needed.** `GuestHistory.lastRead` must ignore reads from before the last boot. The finding then becomes a doubt.

## 71163: a VM returned to the host on which its tenant had booted it

**Seen.**

1. vm-00019 needs `zone=secure`. At 43.4 s, while hall-b is being emptied, its tenant boots it on b-0005, which lacks
   that label. The ledger makes b-0005 its home.
2. At 67.3 s its move to a-0001 begins. At 67.5 s both copies die, and it is booted on a-0001. Its home stays b-0005.
3. At 84.7 s `return` makes b-0005 its original host. After one failed attempt it lands there at 107.9 s.

**Cause.** `Newcomers.turnUp` keeps the home of a VM that turns up in the other hall, and `Constraint.Labels` lets a VM
onto its home. `PlacementCheck.check` means to allow any host that the VM "has run on", but collects only the sources of
finished moves. This VM left b-0005 by a reboot, so that host is missing.

**Inferred.** The product does as designed, and the checker would have passed had the move of step 2 finished. But the
promise says "the host that it began on", which a reader may take for a-0001: the VM ran there when that evacuation
began, and its present life began there too.

**Harm.** `return` puts a VM back on a host that breaks its `needs`, if somebody else had put it there.

**To avoid it,** `cordon` that host before `return`. The VM then gets another.

**Fix needed.** `PlacementCheck` should also count the hosts on which a VM was booted. The promise should say that a
host on which a VM is found during an evacuation counts as one that it began on.

## 72921: the night ended in the middle of a blocked group's retry

**Seen.**

1. vm-00011 may pause for 124 ms, which a round trip of 46 ms rules out. Its group of ten is blocked, and status says
   why. The group is tried again now and then, at 3,381 s and 3,692 s last.
2. Its members are admitted one after another. The night is given up at 3,697.7 s, when eight have begun.
3. `Ordeal.seeRetriesOut` gives those eight a minute. vm-00019 begins at 3,699.1 s, is not among them, and so ends the
   wait. The open attempts are then reported.

**Cause.** `seeRetriesOut` works out which attempts are retries only once, before it waits.

**Also seen, in the product.** The retry at 3,381 s sent 30 GB for nine members in 8.5 s. Only then, after four aborted
attempts of vm-00011, was the group given up. In the last retry, too, vm-00011 was admitted last, and aborted within
4 ms by `Switchovers.abortIfBroken`.

**Inferred.** The last retry would have ended the same way, so no attempt is stuck. Retries begin since
`RoundTrip.age` lets the figure lapse after 300 s at most, and only streams can measure it again.

**Harm.** A group that cannot move uses the links' budget for some seconds about every five minutes.

**To avoid it,** raise the limit as status advises, or `cancel` the group.

**Fix needed.** `seeRetriesOut` should take in retries that begin while it waits, up to a fixed end. The product should
give up the whole group as soon as the round trip rules out any member, even one that has not begun.

## 72874: an order to stop outlived its leader

**Seen.**

1. From 8.540 to 8.870 s nothing that the leader sends gets out. At 8.550 s it orders vm-00011 and vm-00015 to stop.
2. The leader does nothing after 8.660 s. Its orders arrive when the cut ends, and the guests stop at 8.871 s.
3. Both sources are `READY` at 8.92 s, and report to the old leader.
4. A new leader takes over at 9.283 s, and commits both at once. They resume at 9.352 s.

**Inferred.** The leader stepped down at 8.660 s, for lack of a majority. `Source.mayStop` obeyed since the leader had
heard the sources within `Timing.JUST_HEARD_S`, 0.4 s. They became `READY` without the leader's word, since
`LastCall.suits` leaves that out where a round trip (41 ms) is over 5% of the limit.

**Cause.** A fault does explain the pause, and the promise lists it: the leader fails before the decision. But
`Faults.covered` ignores a fault that was over before the stop, here by 1 ms, though the election that it caused was
still to come.

**Harm.** A guest stands for the rest of an election. It resumes by itself, on one host.

**To avoid it,** allow a pause of 20 round trips or more, so that the source waits for the leader's word.

**Fix needed.** `Night.heldUpS` should count a fault on the leader that ended up to `JUST_HEARD_S` before the stop, if
the leader then changed. The product could narrow the gap: `Source` should refuse an order that is older than the time
that it allows. This one was 0.32 s old, and allowed 0.17 s.

## 71504: a wrong clock on the leader shifted the windows for good

**Seen.**

1. vm-00020's window is from 12.75 to 58.75 s after `evacuate`.
2. At 5.0 s the leader's wall clock jumps 27.2 s ahead. At 5.5 s an `evacuate` with a new start sets the windows afresh,
   from that leader's stamp. Status now says that the window opens 33 s later than it did.
3. The clock is right again by 7.9 s, but the window stays where it is: it ends at 91.4 s, and not at 64.3 s.
4. The VM switches over at 75.9 s. The checker has the window end at 75.4 s at the latest, as it counts from the true
   time of another `evacuate`, at 16.6 s.

**Cause.** `EvacuationClock.restarted` takes the stamp as it is. The promise allows that: "Seconds count from the
leader's stamp on `evacuate`". `WindowsCheck.latestZeroS` and `earliestZeroS` use the client's times, and make no
allowance for a scheduler's wrong clock.

**Inferred.** A clock that is behind would open windows early in the same way.

**Harm.** A VM switched over 11.7 s after the end of the window that the operator meant. Every window in seconds is off
by the clock's error, even once the clock is mended. Status shows the shifted times.

**To avoid it,** give windows as dates and times, or check the schedulers' clocks before `evacuate`.

**Fix needed.** `WindowsCheck` should count from the logged stamp where a scheduler's clock was wrong. To remove the
harm, the leader must refuse an `evacuate` that sets windows in seconds while its agents' clocks disagree with its own.

# Since drains, paths and disks

## The watchdog

Seed 1653 of 38e7eef4 kept a throttle past a lowered limit while its source's agent was frozen for 12 s. A real driver's watchdog cancels such a copy
after 2.5 s. 3f12cede simulated that, and showed that the agent then logs the whole freeze as throttled: 8.2 throttle seconds for a true 2.9.

The drivers, the stand-in, the simulator and the meter now share that time. The meter counts no more of a gap, and calls its figure a lower bound,
since the freeze began some time after the gap did. Having QEMU date the cancel would be exact, but gains a quarter of a second at most.

## A fresh search

Seeds below 1,010,000 are of a489fa1d, and the others of 1d9d1c8a. Of 5,000 nights one failed, of 1,200 trials with drains five, and of 1,200 with disks eight.

| seed | what happened | the fix | test |
| --- | --- | --- | --- |
| 1001834 | A VM's host died, it was rebooted in the other hall, and files dropped that host. `return` left it there. | The dropped host's last hall counts. | `WayBackTest.soDoesOneThatWasRebooted…` |
| drains 1000396 | A drain sent a split group to the hall of its other member, all of which was being emptied. That member lost its own goal, and waited for ever. | It keeps that goal. | `ScriptedNightsTest.aDrainDoesNotKeep…` |
| disks 1000171, 1010213 | A group turned back with a member that had been booted across. Its disk was planned onto a host that the ledger closes to it, every 11 s for an hour. | The plan for seeds knows those hosts. | `SeedingTest.aGroupThatWasFoundSplit…` |
| disks 1000346, 1010441 | A split group waited 200 s for a disk that needs 27, since seeds took only what moves left, and in their usual turn. | Its seeds go first, and before moves that are neither split nor pressed by a window. Holding back new moves instead would idle large links. | `SeedingTest.theDiskOfASplitGroup…` |
| disks 1000415 | A group was unblocked 13 s before the simulator gave the night up. | Such a night goes on for ten more minutes, once. | none: [the seed still fails](../changed-checkers.md) |
| drains 1000594 | A tenant deleted a guest 20 ms before the reader of events was compared with the hall. | The comparison waits a second after churn. | likewise |
| drains 1010384 | Churn created a guest on a host with no power. The excuse of afa5dce5 had hidden that. | Another host takes it. | `ScriptedNightsTest.noVmIsCreated…` |
| disks 1010409 | A group's hall had no host left for three members, and the fourth's seed kept it from the other target. The first guess, that seeds of late VMs held the room, was wrong. | Such a seed is placed again with its group. | `SeedingTest.aSeedDoesNotTie…` |
| disks 1010479 | Nearly all that a member had left was of its disk, and was taken to compress as its memory did. The dispatcher held it ready, and the leader found its final copy too long. | After round one, disks count as raw. Throttling a ready group after five strikes also passed the seed, but would slow guests that wait for other reasons. | `ReportsTest` |
| disks 1020126 of 2135ab92; cloud 165 of 5f1d146e | Here that guess was right. Seeds of VMs that had missed their windows, or wrote too fast, held the room that others needed. | A second plan is made without those seeds, and they are ended only if it blocks fewer VMs. The first fix (6261adf2) knew only of windows. A VM with no disks does not yet bring that plan about. | `SeedingTest.theSeedOfAVmWhose…` |
| drains 1020144 of 2135ab92 | The planner threw. The solver called a rate of -3e-10 infeasible, beside others of 1e5. | Its optimum is taken, and that rate as zero. | `LinearProgramTest` |
| drains 1010174 | The audit kept a place at the destination for a guest that died in mid-copy, and never ran there. | Only where it ran. | `PlacesTest.butOnlyWhere…` |
| drains 1010571 | Files dropped the last host that a drain waited for, which ends it. The audit took the same command for a repeat. | It may be a new drain. | `DrainsAuditTest.theSameCommand…` |

In disks 1010032 a group is split for 177 s. It looks like 1010441, and was not traced.

On 2135ab92, none of 2,000 fresh nights failed, two of 500 trials with drains did, and one of 400 with disks. One of those is open:

- **drains 1020023.** A group is split between two halls that are both being emptied, and a third could take it. Each member is sent to the other's hall,
  and blocked. The members that only the drain asks for end with no goal, which the audit calls a dropped request. `GroupState.narrow` should pass over
  such halls, but a group would then commit from two halls at once, which nothing has tried.

So are **disks 1030239 of 069f0a53** and **drains 1030534 of 57564e29**, where the record is wrong and the product right. A rack was drained while the files lacked one of its hosts, and that drain
ended. The simulated client recorded the rack's true hosts, so the audit held the other host to be out for good.

On 069f0a53 one of 2,000 fresh nights failed, one of 400 trials with drains, and that one of 400 with disks. The first two are not traced:

- **1031238.** A group is blocked since a member's hypervisor died three times, though it could have moved.

## Ten thousand nights

At 35e58beb, from seed 5,000,001: 10,000 nights, and 2,000 of each other trial. They were traced at de4e641b, where they fail alike.

| what the audit said | seeds | cause | test |
| --- | --- | --- | --- |
| a safe rack held a guest | night 5000680, 5007795; cached 9300131 | A host that was declared off regained power and booted a guest, while it was cut off from the leader. The rack was called safe on the operator's word. That is [the open bug](live-host-is-taken-as-off.md) that nothing can disprove such a word. The audit still fails it. | `UnheardHostsTest.aGuestThatBoots…` |
| a guest was sent to a safe rack | drains 5000905, 5003305 | A drain was resumed after `cancel --all`. [Mended](cancel-all-lets-a-drain-fill-a-safe-rack.md) in the product. | `DrainReachTest.aRackThatTheEvacuationEmptied…` |
| a move went to a host that was out | drains 5000251, 5002517, 5002547; disks 5000082, and probably 5000706; cloud 5001363, 5001894 | The check's. The drain ended while the files lacked that host, and so never had it. | `DrainsAuditTest.aDrainThatEndedWhile…` |
| the same | drains 5001892 | The host was waiting behind [one that files had dropped](retired-host-hangs-rolling-drain.md). | `EmptiedHostsTest.aHostThatFilesDrop…` |
| a move began behind a pause | drains 5000534; disks 5000733 | [New halls dropped the pause](added-hall-drops-the-evacuations-pause.md). | see there |
| the same | night 5009463 | Files put a VM in a group whose mate had died on a silent host of the other hall. Such a split no longer lifts a pause. | `FoundSplitTest.aNewMateOnASilentHost…` |
| a pause of 56 s had no fault to explain it | night 5007495 | Faults and their recovery cover all but 0.7 s. A new leader held the restarted source's join for its roll call of 5 s, since another move of that source had a dead destination. That guards against a restored log. No excuse was added. | `UnheardHostsTest.aRestartedSource…` |
| a group was split too long | disks 5001166, 9300225; cached 5000124 | [One core compressed its disk](split-groups-disk-waits-for-one-core.md). | see there |
| the same | night 5008581; cloud 5000279; cached 5001691 | [It was found split, and a member could not move](found-split-group-has-a-member-that-cannot-move.md). Open. | see there |
| a switchover was outside its window | night 5006455 | [The leader's clock leapt after its check](clock-leaps-between-its-check-and-its-stamp.md). | see there |
| status put a guest where it was not | night 5004146 | The check's. The guest died in its commit, and was booted and deleted at its destination while that was cut off. Status named its source while it ran nowhere. No excuse was added. | `UnheardHostsTest.aGuestThatLives…` |
| a store was read past its limit | cached 5000192, 5001494, 5001848 | [A deposed leader went on indexing](deposed-leader-goes-on-indexing.md). | see there |
| bookings never settled | cloud 5000739, 5000847 | [A guest was booked to its own host](guest-is-booked-to-its-own-host.md). | see there |
| a movable guest was blocked | night 5004415 | Three unrelated deaths, at different stages, counted together. | `ImpedimentTrackerTest` |
| the same | cached 5000847 | By its words, [a seed tied it to a slow host](seed-ties-busy-guest-to-slow-host.md). Its trace was not read. | see there |

A smaller search at a5b7a042 was traced. Fixes were written together, and not kept: with them 21 of 2,800 fresh trials failed, 16 for moves that were "never asked for".
The change to the recorded hosts is the suspect.

| whose fault | cause | seeds |
| --- | --- | --- |
| the product's | Three unrelated deaths of hypervisors block a sound guest for 30 minutes. Only failures at one stage should count together. | night 1031238 |
| the product's | A compressed guest on a path of 43 ms overruns its switchover seven times. | drains 4000083 |
| the check's | The client records a rack's true hosts, not those of the files. | drains 4000309, 4000938; cached 4001103 |
| the check's | A try is still open at the night's end. | disks 4000152, 4001123; cloud 4000446 |
| the check's | The audit keeps an earlier evacuation's pause. | disks 4000287; drains 4001424 |
| the check's | A drain that is resumed after `cancel --all` refills a safe rack, as the promise allows. | drains 4000962, 4001487 |
| the check's | `Hindsight` gives `Map.of` one rack twice, and throws. Seen with those fixes. | cloud 4002390 |
| unknown | A switchover is outside its window; an event lags status. | disks and cached 4001439; cloud 4001194 |

# The searches after abb7adee

The product changed between them, so no two rows are of the same code. Each seed has six trials unless the row says otherwise. No search has passed whole.

| seeds | trials | failed |
| --- | ---: | ---: |
| 8,000,001 to 8,000,600, at abb7adee, with five kinds and no check of figures | 3,000 | 4 |
| 8,200,001 to 8,201,500, nights | 1,500 | 2 |
| 8,500,001 to 8,500,280 | 1,680 | 5 |
| to 8,500,560 | 1,680 | 5 |
| to 8,500,840 | 1,680 | 2 |
| to 8,501,120 | 1,680 | 3 |
| to 8,501,400 | 1,680 | 2 |
| to 8,501,680, the only one with the review's stricter checks | 1,680 | 4 |

Searches from 8,300,001 and 8,400,001 were stopped part way, after at least 13 and 6 failures. Most of the first were pauses whose destination was lost.
The first 200 mixed trials had 39 failures, nearly all of figures. Every failure of the table's rows has a file of its own, a row among
[the replaced checks](../changed-checkers.md#further-replacements), or one here.

| trial | what happened | test that is expected to fail |
| --- | --- | --- |
| night 8500631; cached 8500163 | A `SWITCHOVER` event followed an `ABORTED`. In the second, a guest that was booted at the destination was taken for the doubted attempt's copy. Both pass after the mends to doubted aborts, which may only have shifted them. | |
| night 8200429; drains 8400586, 8500194; cached 8500031, 8500935; mixed 1356 | [A pause was off](report-figure-is-off-after-faults.md), and not flagged. Cached 8500935 still fails: its source resumed the guest, and lost it 1.4 s later. | none of that cause |
| drains 8500336 | The check's. A group follows a member that left a drained host cold, and the audit knows of no request once that host is given back. | `FoundSplitTest.theAuditLets…` |
| mixed 8400236 | The check's. A cancel was committed 5 ms after its client gave up, behind files that gave its VM mates. | `DrainsAuditTest.anUnansweredCancel…` |
| drains 8400821 | The check's. A host that files had invented kept a drain open, so the audit took its repeat for a new one. The evidence has no record of such hosts. | none |
| mixed 8500525 | Probably the check's. After long faults it places a guest in its earlier hall, and so does not let a mate's `move --back` take it along. | none |
| mixed 8500160 | A rolling drain of a hall took its stores down, which blocked their guests. Probably the files then listed no more hosts than its `--at-once`. | none |
| mixed 500 | Fifteen members with disks, behind one port of 312 MB/s, never became ready together. The audit, which leaves out disks' writes, says that they could have. | none |
| drains 8501552 | A group switched over 68 s before its window opened, after the halls had been swapped three times. Its time fits the clock of a drain that was opened in the first evacuation, which the audit does not keep. It was [traced later](#the-six-seeds-of-a13b9110). | |
| disks 8501656 | For 6 s or more, status named the old host of a guest that its tenant had booted in the other hall. Not traced. | none |
| mixed 8501505, 8501568 | A group stayed split after a hall had left the targets. Probably [that open bug](group-with-a-member-in-a-further-hall-stays-split.md). | see there |
| cloud 8501034, 8501358; drains 8501268; mixed 8501031 | A host "may hold 1 VM never seen". In the first that was the VM which the operator's files invent, and for which it now vouches. | |

# The six seeds of a13b9110

A test pinned these until they had been traced, and is gone.

| trial | whose fault | cause |
| --- | --- | --- |
| drains 8400821 | the audit's | No guest went to a host that was out. A host that files had invented kept the drain open, so its repeat took no host back, as the manual says. |
| drains 8501552 | both | Ten guests kept their windows by the clock of the evacuation in which their drain was opened. The eleventh [ignored a mate's window](drained-mates-window-is-ignored.md). |
| disks 8501656 | the audit's | A guest was booted elsewhere while no scheduler led. The next leader took fresh files, then older ones that they had overtaken, and then the host's listing, 0.6 s after its election. The audit took the first for the listing. |
| cached 8500935 | the product's | [A short copy's pause was given as 0](report-figure-is-off-after-faults.md). |
| mixed 8500160 | the audit's | The files listed two hosts of the hall, and the drain might have two out, so it took the hall's store down, as the manual says. |
| mixed 500 | probably the product's | Open. Fifteen members share a port of 312 MB/s, and write 174 MB/s when throttled, 152 of it to disks. Each must be within about 1 MB of its end at one moment. Throttles are set and lifted member by member, and in each sample that was read some member was behind. A scripted group of 15 like members got through with 240 MB/s, so no test shows it yet. No fix was tried. |

[The replaced checks](../changed-checkers.md#replaced-after-a13b9110) are listed with their nearest breaches.

## Searches after a13b9110

Of 4,800 trials from seed 9,100,001, 31 failed. A search from 9,200,001 was stopped part way, after 6 failures.

| trials | what happened |
| --- | --- |
| 16 mixed, such as 9100526 | A group stayed split. They were not read one by one, and the next search had none once [groups were joined across a further hall](group-with-a-member-in-a-further-hall-stays-split.md). |
| cloud and mixed 9100107 | The first is [a drained mate's window](drained-mates-window-is-ignored.md), and the second probably is. |
| disks 9100510 | [An idle seed kept a spread mate waiting](idle-seed-keeps-a-spread-mate-waiting.md). |
| mixed 9100040, 9100260, 9100414, 9200340 | A store stayed closed after its evacuation, as promised, and the simulated operator did not follow the advice. It now does. |
| night 9100783 | The check's. An `evacuate` was committed 1 s after its client gave up, behind a cancel. |
| mixed 9200143, 9200319 | The check's: a `move` out of a further hall, and in the second also files that raced a drain. |
| mixed 9100399 | The reader of events was not polled after the first minute, and fell behind what the log keeps. |
| drains 9200067 | A pause of 0.13 s was given as 0.31 after [a short leap of the source's clock](report-figure-is-off-after-faults.md). Night 9100045 looks alike, and was not read. |
| mixed 9100783 | Open, and probably the check's. After a change of targets, `return` fetched a VM that an earlier way back had left. |
| cached 9100241 | Open. A member of a staged group began to copy before the start time, 1.5 s after its mates' hypervisors had died. |
| mixed 9100491 | Open. A guest that two rolling drains moved within its hall switched over outside its window, by each clock that the audit then allowed. |
| disks 9100425; mixed 9100572, 9100773, 9200322; cloud 9200140 | Not read. A group was split for 232 s; three guests were blocked that the audit says could have moved; a move was open at the end. |

Those that were left open or unread there were traced later:

| trials | whose fault | cause |
| --- | --- | --- |
| mixed 500 | the product's | [A group's disks waited for the compressor](groups-disks-wait-for-the-compressor.md). |
| mixed 9200322 | the product's | [A drain shunned a host that it had given back](whole-hall-drain-shuns-a-host-that-it-gave-back.md). |
| disks 9100425 | the product's | The group was found split, and [a member could not move](found-split-group-has-a-member-that-cannot-move.md). Open. |
| cached 9100241; mixed 9100783, 9100572; cloud 9200140 | the checks' | [Replaced](../changed-checkers.md#replaced-after-bad2da52). |
| mixed 9100491 | the audit's | The run ends at the same instant at a13b9110 and at 738144fb. It fails only at the first, before a drain's windows were judged by the evacuation in which it was asked for. |
| mixed 9100773 | unknown | It did not fail again at 738144fb, 246ef312 or bad2da52. |

## A search of 10,002 trials

**15 failed**, from seed 9,300,001 to 9,301,667. None had two copies or a lost guest. Nobody noted its commit, which has since been rebased away.
Eleven fail alike at bad2da52, and 9300740 was not tried. Disks 9301296, drains 9301072 and mixed 9301486 were traced on the lost commit. Note the commit of every search.

| trials | whose fault | cause |
| --- | --- | --- |
| mixed 9301320 | the product's | [A move back began before the start time](move-back-rides-a-drain-before-the-start.md). |
| disks 9300257, 9300410 | the product's | [`SWITCHOVER` followed `ABORTED`](switchover-event-follows-aborted.md). |
| cloud 9300783 | the product's | [The roll call kept a guest stopped](roll-call-keeps-another-guest-stopped.md). |
| cloud 9301239 | the product's | A group that could not be joined [moved its members to and fro](stuck-group-moves-a-member-to-and-fro.md). That it stays split is [open](found-split-group-has-a-member-that-cannot-move.md). |
| drains and cloud 9300891; cloud 9301605; mixed 9301486 | the product's | [A drain shunned a host that it had given back](whole-hall-drain-shuns-a-host-that-it-gave-back.md). |
| night 9300740 | the product's | [A pause was given as 0](report-figure-is-off-after-faults.md). |
| mixed 9301005, 9301605; disks 9301296; drains 9301072; cloud 9300288 | the checks' | [Replaced](../changed-checkers.md#replaced-after-bad2da52). |

The fourteen that were traced pass on their old commits with these fixes and the present audit laid over them.

## Later searches

| commit | seeds | trials | failed |
| --- | --- | ---: | ---: |
| 42c4237a | 9,400,001 to 9,400,250 | 1,500 | 4 |
| da4ced79 | to 9,400,650 | 2,400 | 1 |
| a30295d7 | to 9,400,890 | 1,440 | 0 |

| trial | cause |
| --- | --- |
| mixed 9400040 | [A guest was booted on a silent host](guest-booted-on-a-silent-host-leaves-its-store-safe.md), and its store's rack stayed safe. |
| drains 9400005 | [One split group overtook another](split-groups-overtake-each-other.md). |
| disks 9400091; mixed 9400103 | The event and the move back above, whose fixes that commit lacked. The first was not read. |
| drains 9400427 | The audit's. It [forgot the commit of a mate](../changed-checkers.md#replaced-after-bad2da52) that was booted again. |

## The search at b2c4c446

10 of 7,014 trials failed, from seed 9,500,001, and 2 of 2,640 at 7eb84657, from seed 77,000,001. All twelve fail at 7eb84657.

| trials | whose fault | cause |
| --- | --- | --- |
| disks 9500887 | the product's | [A guest was booted on a silent host](guest-booted-on-a-silent-host-leaves-its-store-safe.md), and its store's rack was called safe. |
| mixed 9500596, 9500770; cached 77000072 | the product's | Files or a reboot made or ended a request, which only a command may do. |
| drains 9500164 | the product's | A group turned back, counting on a host that closed a second later. |
| disks 9500700 | the simulator's, hiding one of the product's | The simulated operator had its own copy of the status code, without the branch for drains. With the real code, the VM waits for good behind blocked mates, and is not called blocked. |
| night 9500774; mixed 9500929, 9501082, 9500421; drains 9500468; cloud 77002008 | the checks' | [Replaced](../changed-checkers.md#replaced-after-7eb84657). |

## The search at b255322d

This was the first search after the ledger got [one kind of request](../one-request.md). It was stopped for time, short of 10,000 trials.

| commit | seeds | trials | failed |
| --- | --- | ---: | ---: |
| b255322d | 88,000,001 to 88,000,890, all seven kinds but the last seed's last two | 6,228 | 4 |
| b255322d | 88,100,001 to 88,100,400, mixed only, stopped part way | under 400 | 4 |
| f27cda07, with the check of a move back's window | 88,200,001 to 88,200,204, and one trial of the next | 1,429 | 2 |

None had two copies or a lost guest. Nine of the ten are mixed trials. They were not run at 7eb84657, where a seed takes another course.

| trials | whose fault | cause |
| --- | --- | --- |
| mixed 88000230, 88100328 | the product's known limit | Files took a member's hall out of the targets, and no host of the remaining target had the labels that it needs. [Such a member is left](group-with-a-member-in-a-further-hall-stays-split.md) so that its mates can leave, and the group stays split. Open. |
| mixed 88100161 | the product's | [Two late messages lengthened a reported pause](report-figure-is-off-after-faults.md) by 62 ms. Open. |
| mixed 88100252, 88000737; disks 88000289 | the checks' | [Replaced](../changed-checkers.md#replaced-after-b255322d). Each passes with that change alone laid over its commit or a close one. |
| mixed 88100357 | probably the audit's | A guest died on a host that fell silent, and was booted in another hall. Status still named the silent host when the next evacuation of that host's hall began, so a later `return` from several halls brought the guest back. The audit knows that it never ran there in that evacuation, and calls the move unasked. It allows for such boots only in a return from one hall. Not replaced. |
| mixed 88000710 | the trial's | A group that was blocked after five failures was tried again half an hour later. Each of its tries lasts five minutes, and the run ended 247 s into this one, while the trial spares only a try that is under a minute old. That limit was not changed. |
| mixed 88200139 | the product's, and in part untraced | [A group followed a booted member into a rack that had been called safe](group-follows-a-booted-member-into-a-safe-rack.md). Open. |
| mixed 88200049 | probably the audit's | A `move` asked for a guest to join its group in another hall, where a drain kept the only host with its labels, so it was blocked. The audit counts only the wish of another drain, which had room for it in its own hall. Not replaced. |

Mixed 54 fails at 1fcaf805 too: its records end while a group is split, in its tenth evacuation. It is untraced.

## The search at 9758d54c

**3 of 3,500 trials failed:** all seven kinds of the hundred seeds from each of 89,000,001, 89,100,001, 89,110,001, 89,120,001 and 89,130,001.
None had two copies or a lost guest. None is traced, so each may be the product's fault or a check's.

| trial | what was said |
| --- | --- |
| drains 89110056 | In evacuation 2, rb-001 was called safe, and 43 s later vm-00004 was sent to b-0002 with no later command. |
| drains 89110029 | By 72 s app-0001 had been sent to both hall-c and hall-b. |
| mixed 89120098 | The trial could not begin, since its first request was refused. |

## Those trials, traced

| trials | whose fault | cause |
| --- | --- | --- |
| mixed 88200139; drains 89110056, 89110029 | the product's | [A boot or old files decided where a group went](group-follows-a-booted-member-into-a-safe-rack.md). Fixed. The two later attempts of 88200139, which broke `durable`, were not traced apart. |
| mixed 54, 88000230, 88100328 | the product's | [A member that could not follow its group was not called blocked](group-with-a-member-in-a-further-hall-stays-split.md). Fixed. The third has the same finding, and was not run again. |
| mixed 88100161 | the product's | [Two equally late messages lengthened a reported pause](report-figure-is-off-after-faults.md#the-last-two). Fixed. |
| mixed 89120098 | the trial's | The leader's clock jumped in the instant in which the evacuation was asked for, and it rightly refused. [Replaced](../changed-checkers.md#replaced-after-01ca5cef). |
| mixed 88100357 | the audit's | The first reading holds. The guest's host fell silent at 21.5 s, the guest was booted in hall c at 33.3 s, the next evacuation began at 40.0 s, and the host was declared off at 44.8 s. The cluster cannot date that boot, so its `return` takes the guest to the hall in which it knew it. To accept that would widen an excuse, so the check stands and such a trial still fails. |
| mixed 88200049, 88000710 | as above | Both fail again at f27cda07 with the same words. Neither check was changed, since each change would accept more. |

## The search after those fixes

**1 of 970 trials failed.** All seven kinds of the 60 seeds from 92,000,001 ran on the fixes that became 32014168. At d39eb978, 250 mixed trials ran from 94,000,001, and 300 of drains from 95,000,001.

In drains 95000258, vm-00008 switched over in a pause. Its mate had died 43 s earlier on a host whose agent had restarted and had not listed its guests since, so the ledger still had the group as split.
A `move --back` of that mate then began the move, since a pause does not hold a group that is seen in two halls.

It is fixed: a member whose agent has restarted counts as seen only once that agent has listed it. The first idea, to change `Splits.derive` alone, covers only a paused evacuation.
`waves pause` asks `Ledger.isSeenSplit`, so both now use `VmState.stillConfirmed`. The seed takes another course on later commits, so `SplitInAPauseTest` builds the case directly, for both kinds of pause.
The cost is that a pause also holds a group that really was found split, from a restart of one of its agents until that agent's first listing.

## The search at 6fdf9746

**9 of 3,600 trials failed:** all eight kinds of the 450 seeds from 93,000,001, with the shadow ledger on. The shadow agreed after every entry. None had two copies.

| trial | whose fault | cause |
| --- | --- | --- |
| paused 93000041 | the product's | A new leader did not know that a committed guest had been paused all along, and reported 1.2 s of downtime. The commit now logs that. Fixed. |
| cached 93000246 | the product's | A throttled guest's hypervisor died while its agent was frozen, and the throttle was counted until the agent woke. That stretch is now left out, and the figure is a lower bound. Fixed. |
| disks 93000281 | the product's | A source's clock leapt in a pause while the leader was frozen. The leader reported the longest that the pause could have been, 2.0 s, as if it had timed it. It is now unknown. Fixed. |
| cold 93000090 | the product's | A group left at once without a shut-off member that had been undefined. It now waits as for a member that has stopped. Fixed. |
| cold 93000395 | the product's | [A returning destination barred a shut-off VM's only definition](only-definition-stays-barred.md). Fixed. |
| cold 93000420 | the product's | [A store's racks were called safe under a shut-off VM whose host was declared off](lost-shut-off-vm-leaves-its-store-safe.md). Fixed. |
| cloud 93000036 | the product's known limit | A tenant booted a member in a third hall, and the operator then tightened its limits to 120 ms and a throttle of 66%, at which it did not converge. Status called it blocked, with the remedy. The audit counts the retries between the blocks. [Open](found-split-group-has-a-member-that-cannot-move.md). |
| mixed 93000298 | the audit's | A `return` had asked for a guest, and was cancelled before the guest was home. Files then named two target halls, and the next `return` took it home. The audit allows a return to finish the one before only if it is from one hall. To allow more would widen an excuse, so the check stands and such a trial still fails. |
| mixed 93000383 | the product's | [A group followed a booted member for a drain that had been cancelled](group-follows-a-boot-under-a-cancelled-drain.md). Fixed. |

The last five were traced on a build of 6fdf9746. Only cold 93000420 still fails at b41f9d86, where the others take another course.

## The search at b41f9d86

It ran all nine kinds of the seeds from 97,000,001, with the shadow ledger on. It was to have 10,008 trials, but was stopped after 165 minutes of CPU on a crowded machine,
and **its trials were not counted**. Five had failed. None had two copies or a lost guest.

| trial | whose fault | cause |
| --- | --- | --- |
| disks 97000009 | the product's | [Files that dropped a host of a doubted move blocked its VM for good](forgotten-doubt-keeps-a-seed-for-good.md). Fixed. |
| cold 97000156 | the product's | [A store's racks were called safe under a shut-off VM whose host was declared off](lost-shut-off-vm-leaves-its-store-safe.md), as in cold 93000420. Fixed. |
| cached 97000113 | the product's limit | [A reverted member's disks and memory took longer to copy again than the group may be split](reverted-member-reseeds-past-split-limit.md). Open. |
| cold 97000741 | the audit's | A shut-off VM's host was declared off and came back, and the owner started the VM 0.13 s before a read. Status still had it as gone, and moved it 0.14 s later. The audit allows for the host's first listing only while the VM is still shut off. To allow more would widen an excuse, so the check stands. The reason that status gave, that the VM was deleted or left, was false, and is mended. |
| targets 97000281 | the audit's | A guest died on a drained host and was booted in the drain's target hall, which the product counts as that drain's move. An acknowledged `move --back` undid it, and outlasted a change of halls, as any such request does. The audit lets a move back outlast that change only if it undoes a live migration. The check stands, for the same reason. |

## The search at a19c144f

It ran all nine kinds of the seeds from 98,000,001, with the shadow ledger on, after the fixes above. **11 of 6,300 trials failed.** None had two copies or a lost guest.

| trial | whose fault | cause |
| --- | --- | --- |
| cold 98000076, 98000240 | the product's | [Files that dropped a dead host gave up the disks of its shut-off VMs](lost-shut-off-vm-leaves-its-store-safe.md). Fixed. 200 cold trials from 98,500,001 then passed. |
| targets 98000082 | probably the trial's | The run was taken to be over while a rolling drain still had hosts to empty. The events were then compared with the hypervisors while a guest was stopped for its switchover, and so ran nowhere. Why the run ended was not traced, and nothing was changed. |
| cold 98000440 | the product's | [The leader threw an exception when files dropped the destination of a seed](dropped-seed-host-crashes-the-leader.md). Fixed. |
| cold 98000462 | the product's | [Files that restored a dead host could put its shut-off VM on a wrong one](wrong-row-displaces-a-stranded-vm.md). The stray copy was the VM's only definition, and did not run. Fixed. |
| cold 98000642 | probably the product's | A rack was called safe while its store served a disk, as in cold 98000076 and 98000240. It passes at 805c0741, which has their fix, and was not traced. |
| night 98000417 | the product's | [A late report hid 73 ms of a leap of the source's clock](report-figure-is-off-after-faults.md#a-leap-behind-a-late-report). Fixed. |
| night 98000380 | the product's | Files listed a host that had been declared off, with a dead member on it. The ledger took the group for split, and a split group's window never closes, so a mate switched over 0.6 s after its `not_after`. A pause asks whether agents have seen the split, and a window does not. Open: the ledger, the planner and the dispatcher must change together. |
| mixed 98000175, 98000417 | the audit's | A `move --back` keeps the windows of the move that it undoes. The audit looks for that move only in the present evacuation, so after a change of halls it counts from the wrong start. Printing its clocks confirmed that for the two mixed trials. |
| mixed 98000641 | the audit's | A drain took one member across, and the named member followed after the drain was paused. An acknowledged `move --back` of that member undid the drain's move, and outlasted a change of halls. The audit allows that only if the drain may have asked for the named member's own move. |

## The search at 6c667f74

It ran all nine kinds of the 420 seeds from 99,000,001, with the shadow ledger on. **12 of 3,780 trials failed.** None had two copies or a lost guest, and the shadow agreed after every entry.
The five that were run again at a19c144f fail there too. No check was changed, since each change would have accepted more.

| trial | whose fault | cause |
| --- | --- | --- |
| night 99000251 | the product's | [Two leaps bore each other out](report-figure-is-off-after-faults.md#two-leaps-and-a-grant-that-names-an-old-report), and a pause of 12.7 s was given as 32.3. Fixed. |
| targets 99000006 | the product's | A rebalance had yet to move a member when a later drain took its group to another hall. The rebalance's move stood, and took all six members back. Open: ending that move breaks the rule that only a command ends a request, which `RandomRequestsTest` checks. |
| night and paused 99000035 | probably the product's | A member was committed across, died before it ran, and was then known to be lost. The group still counted as crossing, so a cancelled mate began to move 6.6 s later. That made the group whole. The audit counts a crossing only if a member ran across, or its commit may stand. Open. Only the night trial was read. |
| targets 99000243 | the audit's | After the read, a drain gave back another host of the rack, which the promise counts as a later command. The audit counts only the host that the guest goes to. |
| paused 99000024; mixed 99000346 | probably the audit's | A guest died on a drained host and was booted in the drain's target hall, which the product counts as that drain's move, as in targets 97000281. In the first a `move --back` undid it, and in the second its group followed it. |
| disks 99000140 | probably the audit's | A found split's members went on after a cancel, since mates had been committed across. The last such mate died at its destination 1.2 s before this switchover, and the ledger still had it there. The audit's branch was not confirmed. |
| mixed 99000023 | probably the audit's | A group turned back into a hall outside the evacuation, and an acknowledged `move` that was still unmet then took it to the target hall. The audit allows such a fetch only if the guest was in that hall when it was asked for, or a drain into that hall came first. |
| targets 99000040, 99000130 | the trial's | A blocked group was tried again half an hour later, and the run ended 211 s and 63 s into that try, as in mixed 88000710. |
| targets 99000221 | probably the audit's | A `move --back` outlasted a change of halls, as in mixed 98000175. |

No fix has been built for the open faults of night 98000380, targets 99000006, or night and paused 99000035. Each was only traced.
