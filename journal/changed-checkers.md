# A second reading of changed checkers

A wrong fault test may be replaced only by one as strict. Every change to a checker since a489fa1d was read against that rule.
These were looser than their cause required.

| commit | what it let through | now |
| --- | --- | --- |
| 5d447c21 | Once any files had dropped a waiting host, each later repeat of its drain could pass for a new one, whose moves are excused. | Not after a read has shown the drain waiting for that host again. |
| 81643b0b | A VM that had failed over and over for an hour earned its night ten more minutes. | Only a VM with no other copy begun in the last ten minutes does. |
| 5790057c | A trial's last retries could go unanswered, which excuses their VMs. | Each must be answered, as the resume was. |
| b5209f98 | A stream that broke passed for one that was cancelled. | The cancel must come first in QEMU's trace. |
| 9c1e1d85 | A lab's audit could count no references. | It must count some. |
| 9475151f | No test had a limit of 15 ms. | `PlannerTest` sees it blocked. |
| a34d819d | No real guest switched over while a read of its disk hung. | `DiskMovesContract` lands one under each driver. It does not time the pause. |

A wrong guess: that 9c1e1d85 hid references which were recorded after the night. The audit's night lasts until the last evidence, and counts them.

## Seeds that still fail

Both are faults of the check, and neither was given an excuse.

| seed, at 82ad5926 | cause |
| --- | --- |
| disks 1000415 | A blocked group is tried 79 s before the night is given up, and its attempts count as left over. 81643b0b allows for 60 s, and the seed fails on that commit too. |
| drains 2000095 | A rack was drained while the files lacked one of its two hosts, and the drain ended before that host came back. The audit takes the rack's hosts from the true site, so it holds that host to be out for ever. It should take them from the files in force. |

## A block for want of a store with power

No disk may go to a store that a request takes down, so `Hindsight` was wrong to demand such a move. Its first replacement excused too much, as
two model-run readings found: a VM whose own store stayed up, a rack that had been given back, and any evacuation for good. It now excuses a
block only if both stores are being emptied at the run's end. `DisksCheck` fails a landing on a drained store.

Stricter than the product: a store in a rack that stays closed after a cancelled evacuation excuses nothing, so such trials would fail.
Disks 15, 50, 98 and 146 did, and pass at abb7adee, where a target hall keeps no host closed.

## Further replacements

| check | what was wrong | now | the nearest breach |
| --- | --- | --- | --- |
| `drain --end evacuation` | The client recorded it as `cancel --all`, but the manual has it leave other moves alone. | It cancels no move back, and perhaps none that `move` asked for by name. | `DrainsAuditTest.theEvacuationsEnd…` |
| events of blocks | A block's end is announced after 10 s, and one ended 3 s before the comparison (cloud 8000284 of abb7adee). | Only a VM that was blocked 12 s before is compared again, 12 s later. | `EventFollowerTest` |
| a store that a drain takes down | It counted as surely down only while every host of the drain was out, in whatever rack. | While any of its own racks' hosts is. That fails more landings, and lets more blocks stand. | `DrainsAuditTest.aStoreIsDownUntil…` |
| a blocked VM's way | `Hindsight` threw if both hosts stood in one rack. | Such a move needs no uplink. | none |
| a move back after a drain | The audit forgot both at a change of halls, which the manual does not let call it off. | It is judged over the whole run. | `DrainsAuditTest.aMoveBackAfterADrain…` |
| the operator's word on VMs never seen | It gave that word for the site's VMs, but not for the one that its own files invent. | It gives both. The audit is unchanged. | none |

A model-run review found five of these, and one earlier change, looser than their causes required. Each breach is now a test in `DrainsAuditTest`, but the last.

| what passed | now |
| --- | --- |
| any block of a VM whose disk had moved to a store with no `moves_to` | only while that store is being emptied |
| a move back into a later evacuation, after `cancel --all`, `move`, `return` or `evacuate` | each of those ends it |
| a switchover after `drain --end evacuation`, if a cancelled `move` had once named the VM | only a `move` that may still stand counts |
| a landing on a drained host, if a read had shown an earlier drain of that name with any foreign host | that excuse is gone |
| a landing on a host that files had listed again while its drain was open | acknowledged files make it the drain's |
| a group that stays split across a further hall, since the mixed trial's operator gave the old targets back | it no longer does |

## Replaced after a13b9110

Tests are in `DrainsAuditTest` unless another class is named.

| check | what was wrong | now | the nearest breach |
| --- | --- | --- | --- |
| a drain's repeat | The evidence lacked hosts that files invent, so a drain that one kept open was taken as ended. | The client records them. A repeat opens no drain while one was seen out, and no command can have given it back. Any other foreign host excuses nothing. | `aHostThatFilesInvented…` |
| a store that a rolling drain takes down | `--at-once` was compared with the true hosts. | With the most that the files in force can have listed. That lets more blocks stand, and fails more landings. | `aRollingDrainTakesAStoreDown…` |
| a drain's windows | Its clock was judged by whichever evacuation came later. | By the one in which it was asked for. Its own stamp no longer passes if VMs were due then. | `aDrainKeepsItsEvacuationsClock…` |
| hosts that a drain surely has | If racing files lacked all of them between them, none counted as lacking. | Only files that lack them all are ruled out. | `anAcceptedDrainWasNotRead…` |
| a move out of a further hall | The product now obeys it, and the audit knew of no request. | Only a `move` that came after a drain into that hall asks for it. | `onlyALaterMoveFetches…` |
| status after a boot | Any true read was proof that an agent had listed the guest. | Not while newer files have been sent, and older ones are unanswered. | `HearsayTest` |
| an unanswered command | It had to act before its client gave up, or never. | The simulator records it again when it is committed later. The audit is unchanged. | `anUnansweredCancel…`, which was expected to fail; `SimulationTest.theEvidenceCovers…` |
| a store that stays closed | The operator left its guests blocked. | It gives the `cordon --undo` that status advises, and they must then move. The audit is unchanged. | none |

## Replaced after bad2da52

Tests are in `DrainsAuditTest`.

| check | what was wrong | now | the nearest breach |
| --- | --- | --- | --- |
| a rolling drain's hosts (disks 9301296) | A host that files invent was not counted, so a drain of three hosts, two at a time, was taken to have its store down. | It counts if files in force invent it, and the first read shows it in that drain. | `aHostThatFilesInventCounts…` |
| a store that a rolling drain takes down (mixed 9100572) | Later files left the rack no more hosts than `--at-once`, which takes the store down from then on. | Acknowledged files that invent no host count. That lets more blocks stand, and fails more landings. | `laterFilesTakeAStoreDown…` |
| a move out of a further hall (mixed 9301005) | An acknowledged `move` of a guest that ran there was not taken as a request. | It is, if the guest was in that hall by then. | `soDoesAMoveThatWasTaken…` |
| the same (mixed 9301605) | Files listed a dead mate in the hall, and its member began to follow it. | That is allowed until the mate's host can have answered those files. | `aMemberFollowsADeadMate…` |
| `return` (mixed 9100783) | It was taken to ask only for those that had left since the last change of targets. | It may also fetch those that left the same hall before, wherever they are. | `aReturnAfterAChangeOfTargets…` |
| a group that follows a cold move (drains 8500336) | Once the drain had ended, no request was known for the mates of a member that had been stopped on its host and booted in its hall. | They may follow it there, while the group is split. | `aGroupFollowsOnlyAMember…` |
| the start time (cached 9100241) | The members that had crossed died, and another was booted across. The audit took that for a found split, which waits for the start. By the manual the group is crossing while they are awaited. | A group that is split goes on while a mate is awaited whose death ended a split that moves had made. | `aGroupGoesOnBeforeTheStart…` |
| a cancel (drains 9400427) | A mate was committed to a host that then lost power, and was booted again at its source. The audit then forgot the commit, which the log cannot, so it took a crossing group for a found split. | In a group that is split, such a stop counts until its destination can have been heard. | `aSplitGroupGoesOnOnlyWhile…` |
| a retry at the night's end (cloud 9300288, 9200140) | Under a control plane a blocked VM is read as waiting while its retry is booked, so the run did not wait for that retry to end. | There a block of the minute before counts. The wait still ends after a minute, and whatever is open then fails. | none: nothing is excused |
| the simulated crash (drains 9301072) | A crash that was aimed at an old attempt killed the guest, and its newer stream went on, throttle and all. | The stream breaks. The audit is unchanged. | none |

## The outside check

| check | what was wrong | now |
| --- | --- | --- |
| `report-costs`, `report-moves` | The night's report has a row for a VM that only a drain moves, with that drain's figures. The check took those moves as not made, and wanted zeros. | A row that begins outside the hall is held against the moves from its first host, so `report-moves` judges it too. |
| the history of a run that gives up | It ended at the last read by a viewer. In `five` 310901 six commands were acknowledged after that, and obeying them failed `obeyed`, `settings` and `lowered-budget`. | The history is read once more. `recovers` still fails such a run. |

## A model-run review of the replacements since a13b9110

Its reader wrote none of them.

| change | verdict |
| --- | --- |
| 04278f1d, status after a boot | Kept. A true read only stood in for an agent's listing, and proves none while files race. The next true read ends the excuse. |
| f9a105da, a store that stays closed | Kept, since `safe-racks` itself keeps that store closed. But the operator follows the advice unchecked, so a store that is closed for no cause would pass. |
| 3c08c392, files that race a drain | As strict: it rules out each inventory that would have been refused, and no other. |
| 3c08c392 and 42c4237a, a move out of a further hall | It was looser than its cause: a `move` that had been met excused a later fetch, and so did a refused `return`. Neither does now (`aMoveThatHasBeenMet…` and the next). |
| f3070b7a, a group that follows a cold move | It was looser than its cause: any earlier stop of a mate on a drained host counted. Only its last does now. |
| the rest of 42c4237a; a8629134 | Kept. Each follows the manual, or changes only what is waited for or simulated. |
| `DrainReachTest` | The new outcome is the manual's of a13b9110. The test had stopped looking before the night's start, and looks there again. |
| `NovaTest` | The deleted server's case had been given 100 s for 10, which it does not need. It has 10 again. The abort's case is weaker in CI, since only `checks/nova shared-user` shows that the driver spares the other's migration. |
| `HostAgentTest`, `DoubtTest`, `VacancyProofsTest`, `UnheardHostsTest` | As strict or stricter. The three tests that now give the source's word still demand the loss, and a fourth forbids it before that word. |
| `DatagramTest` | As strict for its parts. No test shows a default collector refusing another user, which would need a second one. |
| two rows on pauses in `docs/promises.md` | No promise is weaker. Under the named fault alone the guest still goes back with no operator, two round trips later. It never could while its source was silent, and may now run sooner at its destination. |
| `shrink_forbidden` | It only spoils a record for the self-test, and `kept-raw` is unchanged. But the division by zero shows that `disks` 207171 had a landed copy with no connections, which fails `kept-raw`. That verdict was never printed. |
| 8e5b216c, a rebooted mate | Kept. It holds only in a split group, and ends once the destination can have been heard. |
| 0cd3191d, the outside check | Kept. One holds more rows against the hypervisors, and the other only adds evidence. |

A further model-run reading accepted these. `LinkAccountTest` has lower limits, as more room is held back. `FoundSplitTest` has its limit of 100 s again: its old link needs 589 s, so that case now
expects the breach to be named, and a faster link has the clean audit. The open bug of busy disks has larger disks, since its marginal case had come to pass.
`RestartRuleTest` expects a cold start at each vouch, which stops more schedulers. Not read line by line: the changed set-ups of `LibvirtDriverIT`, `QemuHazardsIT` and `checks/nova stalled-rollback`.

## Replaced after 7eb84657

Each trial fails at 7eb84657. With only these changes laid over it, each passes, except for the last, which then shows a fault of the product.

| check (trial) | what was wrong | now | test |
| --- | --- | --- | --- |
| a rack that is safe on the operator's word (night 9500774) | A host was declared off, regained power behind a network cut, and booted a guest. The answer said that it rested on the operator's word, which the manual assumes to stay true. | That answer stands only if a power cut or a network cut has hidden the host for all the time from the word to the read. Half a second within reach ends it. | `exceptBehindACut…` |
| `return` from several halls (mixed 9500929, 9501082) | The manual has it fetch VMs from a former target too. The audit allowed that only for a return from one hall. | The same rule serves both. A VM that never left may still not move. | `soDoesAReturnFromSeveralHalls` |
| a group lands in one hall (mixed 9500421) | A `move --back` came between two members' crossings, so the group's goal had changed. | The second crossing may differ only if such a command of a member came in between, and it leads to the hall that is being emptied. The limit on the split still applies. | `aGroupThatIsMovedBack…` |
| the simulated stop (drains 9500468) | The real agent retracts a pause whose stop was refused. The simulated one did not. | It does. The audit is unchanged. | none: nothing is excused |
| events against status (cloud 77002008) | A VM was blocked again 0.2 s before the last read, and the leader logs blocks once a second. | The event of each such block must follow within 1.5 s. | none: the event is still demanded |
| the simulated operator's status (disks 9500700) | It was a copy of the product's code that had fallen behind. | The operator calls the code that answers the API, so the audit now judges what users see. | every simulation |

## `checks/promises --scenario disks`

Seed 207171 failed two items again, and both were the check's. The same record passes with these two changes, and each item still fails on its doctored records.

| change | evidence | why it is as strict |
| --- | --- | --- |
| `kept-raw` and `compressed` also read the `hall-network-*` evidence | A drain moved `plain-7` within a hall. The links rightly saw none of its bytes, and the hall's relay saw them all. | Such a copy is now held to the same bound as one over a link, where it could only fail before. |
| `report-costs` counts a row's throttle over the same moves as its bytes and its pause (`is_of`) | `writer` had 2.03 s for "8.24". Of those, 5.8 s were in three attempts of a later drain within the new hall, which are in that drain's record and not in the evacuation's row. | The tolerances are unchanged. A new doctored record, with a throttle that the row omits, must fail. |

The flag "bytes and throttle are lower bounds" is still ignored. It was not the cause, and honouring it would loosen the check, which already excuses a source that was killed.

## A model-run review of the changes since 7eb84657

Its reader wrote none of them. Three were looser than their causes, and are now narrower.

| change | as strict? |
| --- | --- |
| a rack that is safe on the operator's word | **No.** It also excused a copy that the cluster itself had sent to the silent host. And it took every simulated partition to hide a host, though one kind cuts it only from the scheduler that leads at the time. Now only a boot is excused, and that kind, recorded as `leader-cut`, counts only while no fault can have changed the leader. Night 9500774 still passes. |
| `status --watch` at the end of a black-box scenario may exit with 1 | **No.** The product's own count of lost VMs chose the expected status, so a false "lost" passed. That count is now believed only up to the number of guests that the hypervisors saw end. |
| `status --watch` exits with 1, and not 3, for a VM that no hypervisor lists | Yes. One exact status replaces another, as the manual says. |
| `return` from several halls | Yes. It permits, and does not demand, the move of a VM that left the same hall earlier. A refused `return` permits nothing. |
| a group that is moved back between two crossings | Yes. It needs a command that was not refused, between the two, and the split's limit still applies. |
| the simulated stop, and the simulated operator's status | Yes. Neither excuses anything, and the second judges more of the product. |
| events against status | Yes. Each block's event is still demanded, at most 1.5 s later. |
| paused guests in the audit and in the trials' leftovers | Yes. Only a guest that the hypervisor's own record shows as paused is exempt from the pause limit, and `wrong state` is a new breach. |
| hindsight gives no VM a host with fewer cores than vCPUs | Yes. It is the product's new placement rule, with the same exception for a VM whose own host is as small. |
| nine stored halls with four times the cores | Yes. Each also went from 4 vCPUs a core to 1, so every host has exactly the room that it had. |
| `kept-raw`, `compressed` and `report-costs` | Yes. The tolerances are unchanged, and the throttle is counted over the same moves as the row's other figures. |
| `RandomRequestsTest` excuses `return --drain` | **No.** That command, or the end of any return, excused the end of every VM's request, and guests for any hall. It now covers only that drain's VMs, their groups and its hall. |
| `RandomRequestsTest` reads only stored moves back, and skips groups that are split by a presumed member | Yes, for the new rules. A follower has no stored request to lose, and must still have a goal. Such a group no longer goes on through a cancel. |
| `Format5ConversionTest` lets a goal go in the conversion | Yes. It does so only for a cancelled VM with a presumed mate, which is that same rule. |
| `DrainReachTest`, `TurningBackTest`, `RankedRequestsTest`, `LoggedCosts` | Yes. The first demands more closed hosts. The second has a larger host and the same assertions. The third no longer stops the mate that a follower follows, which [now ends the following](one-request.md). The last skips only paused guests. |
| a drain's repeat, a late command and the window of a move back, [below](#replaced-after-b255322d) | Yes. The first needs a read that showed the host waiting. The second demands an effect that was only allowed. The third adds one clock, and only for a move that may undo a drain's. |
| `docs/promises.md` | No promise is weaker. Shut-off VMs, Ceph's monitors, silent hosts and closed hosts each make "safe" harder to get, or to lose. `cordon --undo --hall` is a new command among those that may refill a rack. |

Labs that were steered by hand then showed two false breaches of `durable`. Both rules are replaced. A second model-run reading found the first no wider than the command:
it covers only guests that were on that drain's hosts and have left their hall, and nothing if the command was refused. The second was read only from this description.

| false breach | now | test |
| --- | --- | --- |
| Every move of a `return --drain` was "never asked for", since the evidence had only the drain's end. | The command also stands for a `move --back` of the guests that were on that drain's hosts and are now in another hall. | `theAuditKnowsThatTheReturn…` |
| Status now calls a VM moved once a drain has moved it within the hall. The lab's client took that for a claim that it had left the hall. | Such a VM counts as not asked for, which is a breach if the evacuation does want it. A VM that is due elsewhere and called moved is judged as before. | `ClientTest` |

No fault trial gives `return --drain` yet.

## Replaced after b255322d

| check (trial) | what was wrong | now | test |
| --- | --- | --- | --- |
| a drain's repeat (mixed 88100252) | A paused drain still waited for a host that files had invented, so it was open, and its repeat took no host back, as the manual says. The audit knew only of invented hosts that were out, and took the repeat for a new drain. | Such a host also keeps the drain open if a read before the repeat showed it waiting, and no files or command can have ended that since. The repeat then excuses no move either. | `anInventedHostThatAwaitsItsTurn…` |
| the window of a move back (mixed 88000737) | The manual says that a `move --back` keeps the windows of the drain that it undoes. The audit judged it by the clock of a later evacuation alone. | A move that may undo a drain's is also judged by the clock of the drain that may have asked for that guest's previous move. Outside that window it still fails, as does any other move. | `aMoveBackKeepsTheWindow…` |
| a command that is committed after its client gave up (disks 88000289) | An `evacuate` with the old halls was committed a second after a swap, and swapped them back. The simulator knew that, but recorded it as unanswered, so the audit could judge nothing. | It is recorded as acknowledged. That is stricter: the audit demands its effect, which it only allowed before. | `theEvidenceCoversACommand…` |

## Replaced after 01ca5cef
A second model-run reading, by a reader that wrote neither change, found the first two changes below as strict as before.

- The preparation draws and injects the same faults. It lasts longer only if one lies after the span, by at most 5 ms, and the agenda runs a task that is due exactly at the end. It drops only the accident of a first request that met a fault, which the other trials' faults cover on purpose.
- `DrainReachTest` keeps every assertion, and the replaced command only served to show that the rack can be opened. But no test demanded that the rack is still *called safe* after a `drain --to` its hall, so that drain now stands among the commands that must leave it safe.

| check | what was wrong | now |
| --- | --- | --- |
| "it was started", in `checks/zoo` | It counted every QEMU in the log of the guest's name. libvirt calls a domain saved only after it has itself saved one of that name, so [a destination saves an empty stand-in](shut-off-guests-on-hosts.md#arriving-as-saved), and that counted as a start. | For a saved guest only, two launches do not count: one with 16 MiB and no disk, kernel or incoming state, and one that QEMU ended at the fence's unknown option. Neither can run the guest or open its disks. Any other launch counts as before, and the guest must still come back with its saved memory. |
| the faults of a trial's preparation (mixed 89120098) | A fault's time is rounded to 10 ms, so the last could begin just after the trial had found the cluster calm, and have its first request refused. | The preparation lasts until its last fault has begun, and then waits for calm as before. No fault is dropped, and other seeds take the same course. The audit is unchanged. |
| `DrainReachTest.aRackThatTheEvacuationEmptiedStaysSafe…` | It opened closed hosts by a `drain --to` of one host, which no longer does. | It opens them by `cordon --undo --hall`, with the same assertions. `CommandsAloneTest` holds the drain to opening none. |
| `LinkLimitsTest.movesThatGoBothWaysLeaveRoomForEachOthersReplies` | Its range for a link that is full both ways, 93 to 97%, held the cost of a reserve that [was too small](bugs/replies-pass-budget.md). | The range is 90.5 to 94.5%, lower by the 2.5% that was added. It is stricter on the budget, and looser on speed. |
| `StopGateNightTest.aLogThatTurnsRatherSlowDoesNotStopTheNight` | It asked for one landing in 12 s. A change of timing let two guests through between stalls of 7 and 9 s, so the open bug seemed mended. | It asks for a landing in each half of those 12 s, which is stricter, and it still fails. |

## Shut-off VMs in the audit and the fault trials

These apply only to guests that were recorded as shut off, so no earlier trial is judged otherwise.

| check | change | why it is as strict |
| --- | --- | --- |
| `DurableCheck` | Status may call a shut-off VM unrequested from a `resolve --host-off` of its host until the cluster must have heard that host again. | The same read of a running guest is excused, since it died with its host. Found by `--cold 32`. |
| `PlacementCheck` | A shut-off VM takes no memory, nor does one whose start the cluster need not have heard of. | A guest that a tenant boots has the same time. |

A second model-run reading of the diffs, by a reader that wrote none of them, found:

- `DurableCheck` is no wider than its cause. It needs a `resolve --host-off` of that very host that was not refused, and it ends once the cluster must have heard the host.
- `PlacementCheck` is sound, with one slack: it times a start by when the *destination* must have been heard, even if the VM was started on another host. That matters only if the destination has been unheard ever since.
- Neither excuse has a test of its own in `src/test/java/waves/audit` that shows where it ends.
- `ForgottenBars` is **weaker** than a trial without it: it clears up after an open bug, which the README lists. It should go when that bug is mended. Commit 0a8d132c has since removed it.
- `LinkLimitsTest`'s new range is as wide as the old, and lower by just the reserve that was added. It records a real loss of speed, and hides none.

## Changed for decided rows

[The review below](#review-of-the-changes-after-01ca5cef) covers these. An entry is now decided before it is submitted, so a test can no longer change or drop one on its way to the log.

| check | now | as strict? |
| --- | --- | --- |
| `BrokenVariantsTest`, `SeedsFollowThePlanTest`, where they rewrite an entry | The decision is undone, and the rewritten entry is decided in its place. | The same promises must break. |
| `BrokenVariantsTest`, where it skips the log | The leader is told that the entry has committed, and its decision is dropped. It used to be applied on the leader alone. | The same promises must break. |
| `EventFollowerTest`, which loses an event | The decision is dropped with the entry. | The assertion is the same. |
| `CommandCostTest` | It leaves out the second entry of a held command. | The assertion is the same. |
| `SendersTest` | Its 2,674 revocations skip the fixture's comparisons, which had become too slow for them. | The last command, which must be refused, still has them. |
| `RandomRequestsTest`, that only a command lifts a drain's pause | The new wait for a start may also end by itself, once that time has come. | Every other pause is held as before. |
| `EventFollower` | It compares the events with the safe racks of drained halls too. | Stricter. |

## Changed when belongings came to move

| check | what was wrong | now |
| --- | --- | --- |
| two tests of a file in a disk's way, in `DiskMovesContract` | They expected a refusal under both drivers, and libvirt's guest now gets another name. | They are unchanged in `QemuDiskMovesIT`. `LibvirtDiskMovesIT.aDiskWhoseNameIsTakenGetsAnother` requires that the other file is untouched and the copy whole. |
| `LibvirtDiskMovesIT.aLocalDiskThatIsOnlyInTheStoredDefinitionIsNamed` | It expected a refusal of a disk that now moves. | `…GoesAlong` requires its content and its new path at the destination. |
| the reverts of `checks/zoo` | libvirt names a revert's overlays by the second, so two reverts in one second collided with no move at fault. | It waits a second before each revert. |

## Two tests of simulated speed and timing

| check | change | why |
| --- | --- | --- |
| `PathNightsTest.twoHallsThatSwap…` | Its limit on the time is 2.5% longer, so it is looser. | The larger [reserve for replies](bugs/replies-pass-budget.md) made it fail, at 98.3 s against 97.2. With the earlier reserve it passes unchanged. |
| `RoomNightsTest.norDoTheyStopOneThatIsNot` | It tries eleven starting times, the original among them, so it is stricter. | Its known bug no longer showed at the original time, though nothing had mended it. It still shows at another. |

## Review of the changes after 01ca5cef

A model that wrote none of these changes read the diff of the audit, and every line that was removed from or changed in an existing Java test.
It also read the changes to `checks/zoo`, `checks/disks` and `checks/idle-guests`, but did not run those, nor any integration test.

Three checks were looser than their cause, and have been tightened. Each passes. Nobody else has yet read these three changes.

| check | how it was looser | now |
| --- | --- | --- |
| `PlacementCheck` | It skipped the test of free memory whenever the destination made a place for a shut-off VM. The scheduler chooses that kind of place, so a scheduler that wrongly called a running guest shut off excused itself. | The guest's own records must also show that it was shut off at some earlier time. `AuditTest.onlyAGuestThatWasReallyShutOff…` fails without this. |
| `EffortChooserTest.anotherStreamsSpeedComesFirst…` | With the new utmost effort, "over 80% thorough" became "under 20% usual". A stream that stayed at the quick effort for ever would have passed. This change had not been recorded. | Over 80% must be thorough or utmost. |
| `SendersTest.theListOfRevocationsIsBoundedInBytesToo` | To save time, it also dropped the cheap check for faults. Only a refused command still went through the fixture, so no accepted change to a long list was compared between schedulers. | Every revocation is checked for faults, and the last one that fits gets all the fixture's checks. The other 2,673 still skip the comparisons and invariants. |

These are looser, but only by their stated cause:

| check | verdict |
| --- | --- |
| `LinkLimitsTest`, both ways | Its floor fell from 93% to 90.5%, which is the larger reserve for replies, and its ceiling fell as far. It accepts a slower product than before. The one-way range is unchanged. |
| `PathNightsTest.twoHallsThatSwap…` | Its limit was raised after it failed, by the same 2.5% of reserve and no more. It too accepts a slower product. This was read, and not run. |
| `RandomRequestsTest`, a drain's pauses | Only the wait for a start may end by itself, and only in an entry at or after that start. The other changes follow new signatures. |
| "it was started", in `checks/zoo` | Only a saved guest has launches excused. The zoo's guests have at least 64 MiB, so none can pass for the 16 MiB stand-in. A real start counts, and so does one that fails for any reason but the fence. An attempt to start a fenced guest is no longer noticed. |
| `DurableCheck`, and the memory of other guests in `PlacementCheck` | Both excuses need a record that the guest was shut off. The earlier findings stand: a start is timed by when the destination was heard, and neither excuse has a test of where it ends. |
| `BrokenVariantsTest`, where it skips the log | The same promise must break, and the sound product must pass the same script. The dropped cancel now never takes effect even on the leader, so that case no longer depends on the leader's death. The leader was killed straight after it before, so little is lost. |

These are as strict as before, or stricter:

| check | verdict |
| --- | --- |
| `BrokenVariantsTest` and `SeedsFollowThePlanTest`, where they rewrite an entry | The rewrites, scripts and assertions are the same. |
| `EventFollowerTest` | It loses the same event, with the same assertions. |
| `EventFollower` | Stricter, as it covers drained halls too. It now reads the list of racks, from which status makes its summary by the same filter. |
| `CommandCostTest` | A held command's second entry comes after its first, whose place after the switchover is still asserted. |
| the rest of `waves.audit` | `OneHostCheck` now also fails a shut-off guest that runs after its move. `Figures` changes only for shut-off guests. |
| `@KnownBug` marks | Three were removed, two in `ReplyRateTest` and one in `CostRecordTest`. Their bodies are unchanged and must now pass. None was added. |
| `RoomNightsTest.norDoTheyStopOneThatIsNot` | Stricter: the original starting time is still among those that it tries. This was read, and not run. |
| `LedgerFixture`, `StopGateNightTest`, `DrainReachTest` | They keep or strengthen their assertions. |
| the tests of a file in a disk's way | They moved unchanged to `QemuDiskMovesIT`. libvirt's new behaviour has its own assertions. |
| `checks/zoo`'s unsupported kinds | Stricter: twelve kinds that were excused must now move. Only the new `off-block` is excused. CI leaves out the three kinds that need loop devices. |
| `checks/disks`, `checks/idle-guests` | Their code moved to shared modules. The faults and their timing are the same, as is the comparison of blocks. |

## Changed for one pump to a channel

A model that did not write these changes has read them, and found them as strict.

| check | change | as strict? |
| --- | --- | --- |
| five tests of several connections in `StreamTest` | A fast lease no longer opens a second connection, so each test now states a path that is long enough for two. | Their assertions are unchanged, and one of them had its path lengthened from 0.5 to 1 ms. A sixth, of a long path, now spells out the 2 that it took from a deleted constant. `FastStreamTest` adds that a short path has only one. |
| `QemuDriverIT.aGuestThatNeedsAThrottleIsOfferedNoMoreSideChannels` | It demanded the lost attempt, which is mended. | Two tests replace it. One moves a throttled guest on side channels, and one demands a single channel after such a copy has stood still. |

## The conversion of a split group in a paused evacuation

`Format5ConversionTest` demands that each VM keeps its goal. It now allows a member of a split group to have none while the evacuation is paused and a member's restarted agent has yet to list it,
because the rule changed so on purpose ([`untraced-seeds`](bugs/untraced-seeds.md)). The request is kept, and the goal comes back with that listing. The test is looser by that case, which a second reader found to be no wider than the changed rule.

## The cost of a first survey

`InventoryIntakeTest.aFirstSurveyCostsTheDecidingThreadLittleMoreForALargerSite` was a known bug, and measured the rules, which no longer run on the decision thread. It now measures all that this thread
does to the ledger: holding the command, lending the draft, taking it back and committing. Its bound is the same, and it must now pass.

## The excuses for shut-off and saved guests, narrowed

| check | before | now |
| --- | --- | --- |
| "it was started", in `checks/zoo` | Stand-ins and launches that ended at the fence were excused. | Only stand-ins are. A limit of one was tried, and failed a guest whose first attempt had rightly been aborted. The excuse cannot be dropped: [without a stand-in a saved guest can be corrupted](shut-off-guests-on-hosts.md#arriving-as-saved). |
| the same, in `checks/shut-off-guests` | The same. | A launch that ends at the fence is excused only if a host has booted, and so has tried autostart. Launches during the owner's own `start` are the owner's. |
| an edit at the step `landed`, in `checks/shut-off-guests` | That trial was left out. | It runs. The edit must arrive or be refused, and at no other step may it be refused. |
| `PlacementCheck` | A start was timed by when the destination was heard, even if it was on another host. | The excuse ends once either host must have been heard. |
| `DurableCheck` | Its excuse had no test. | It is unchanged. A host that is declared off takes its shut-off VMs with it, as it does its running guests, and status says so until that host is heard again. |

`ShutOffAuditTest` holds both ends of the last two. Its start on another host passed the earlier `PlacementCheck`.

## Moves to targets

`move --to`, `drain --put-back` and `rebalance` ask for moves that no earlier command could. No check changed for a run that has none of them.

| check | change |
| --- | --- |
| `ObedienceCheck`, `WindowsCheck`, `SafeRacksCheck` | A move also counts as asked for if `audit.TargetedMoves` says so: to a host of the target, until it is surely met, replaced or cancelled; a mate's to that hall; or to a host that the guest left and that may have been given back. A rebalance whose moves the client does not know excuses any move within its hall until it is ended by a command, which a review found wide. Only a lab has that case: the simulated operator knows the moves. |
| `ProgressCheck` | It also holds a guest to a target that surely stands, and to its own host after a drain that puts back. A guest whose `move --to` may stand is not held to other hosts. |
| `DrainsCheck` | A drain that puts back need not take its next host while a guest that it moved is still away. |
| `RandomRequestsTest` | It has 100 more logs, with targets. A drain keeps count of its hosts while it has any left, which was "until it ends". A command may replace a request of its name that has no host and no running VM left. |
| `report-moves` and `report-costs`, in `checks/promises` | They summed the moves of all requests for a VM outside the hall, where the manual gives it one request's row. They failed the first run of `targets` so. In a run with a rebalance, such a VM is now judged from that command on. A second reader found runs without a rebalance judged as before. In a run with one, the report's rows of such a VM's earlier moves go unjudged. |
| `obeyed`, in `checks/promises` | The same three kinds of move count as asked for. The new item `targets` counts each VM's moves exactly. |

## Moves of disks under faults, made stricter

A second reading of the split of `checks/disks` into `checks/soak.py` found the same faults, timing and comparison of blocks. It also found what the check had never judged.

| check | before | now |
| --- | --- | --- |
| `checks/disks`: the fault | A crossing counted even if the wait for its step had timed out, so that no fault came. | That fails. A fault that finds no `qemu-nbd` still counts, and says so. |
| `checks/disks`: times | Neither the budget nor any pause was judged. | Each second, pause and slow write is. A cut link excuses none, and storage that is away excuses no frozen guest. |
| `checks/ceph` | Three running guests. | A shut-off guest moves and returns too. |
| `checks/zoo` | `off-block` was excused. | No kind is. |
| `RbdMovesIT` | A clone sent 64 KiB for a written page. | It must send 4 KiB. |

Somebody else reviewed the first four, and asked for the narrower excuses in the second.

## Changed for the fleet's lists and definitions

| check | change | as strict? |
| --- | --- | --- |
| `ApiIT.theDescriptionIsPublishedAndEveryAnswerFitsIt` | It reads `/v1/definitions` as an operator, and every other path still as a viewer. | A new test demands 403 there for viewers and tokens. Somebody else has reviewed this. |
| `EventsIT.aReadThatHasBegunIsWholeThoughItsSchedulerLosesTheOthers` | It counted all events, and on a slow machine found six more than its surveys made, since a silent host is now an event. It leaves those out. | It still demands exactly 60,000 others. A second reader found it as strict. |

## Changed for Nova's paused and shut-off servers

| check | change | as strict? |
| --- | --- | --- |
| the agreement of records in `checks/nova` | It demanded that every server be `ACTIVE`, run and answer pings. Two new servers must instead be `PAUSED` and `SHUTOFF`, in Nova and in libvirt, and are not pinged. | Yes for all the earlier servers. Only libvirt's state shows that the two do not run. The shut-off one must also keep a pattern on its disk, and must not have been booted again. |
| `hall` and `late-boot` | The hall also has those two servers. | Stricter. |

## A revert in the trials of shut-off guests

A model that had not written `checks/shut-off-guests` read its two unreviewed changes.

| check | finding | now |
| --- | --- | --- |
| the new record that it takes after an owner's revert | If the guest was unsound, the wait for that record ended in silence, and the unsound state became the baseline. A lost snapshot would have become part of it too. | Both fail the trial. The nine trials of `owner-reverts` pass at b41f9d86. |
| 16 trials to a hall | Each trial has the same step, fault, waits and comparisons as before. Only fewer finished guests stand beside it, which no assertion is about. | Unchanged. A move beside a hundred shut-off guests is not tried by this check. |

## Changed for the second round of storage trials

| check | change | as strict? |
| --- | --- | --- |
| `checks/disks` on files | It crashed after a killed destination agent had set its copies aside, as [the manual](../docs/disks.md#set-aside-images) says that it may: the next crossing took those copies for the source's old images. Each crossing now ends with `waves disks --delete`, until nothing is set aside, as on the other kinds of storage. | Stricter: the command must now remove such copies. The comparison of blocks is unchanged. |
| `checks/shut-off-guests` | It has a new kind, `off-block`, which only `--kind` chooses. A forced start is left to the other kinds, since [it fails on a device](bugs/write-to-a-leaving-device-is-lost.md). | The default trials are the same. |

## The folder of `refused-cold`

| check | change | as strict? |
| --- | --- | --- |
| `refused-cold` in `checks/nova` | Anybody may now write the folder that it puts at each destination. Only root could before, so the agent refused the seed, and the refusal by Nova that the part waits for never came. | Yes. Its waits and assertions are the same, and no permission now protects the file that must survive. The change has not been reviewed yet. |

## Changed for the outside check on real guests

| check | change | as strict? |
| --- | --- | --- |
| `emptied` in `checks/promises`, and the wait before it | They demanded two safe racks. They now demand as many as the scenario's hall has. | Yes: the hall of every scenario of `checks/promises` has two. A second reader agrees. |

## A stuck reader of events, on a slow machine

`EventsIT.aStuckReaderHoldsUpNothing…` demanded exactly 4,000 lines, and failed with 4,006 on a loaded machine. No agent runs in that test, so after about 20 s its six hosts are rightly announced as silent.
It now counts those lines apart, and the last index must still be exact. A second reader found the old test wrong, and asked that the silent lines have no index and name distinct hosts of the site. They now must.

## Forced starts of shut-off guests

| check | change | as strict? |
| --- | --- | --- |
| `checks/shut-off-guests` | A start that gets around the bar may now fail on [the block](launch-block.md) too, whose message names the guest's own status file. Such a start is now also tried on a device and on a shared disk, and with the source's agent killed first. | Stricter: more starts must fail. A plain start must still fail with the bar's words. The new fault changes which trials a seed draws. |
| `checks/zoo` and the others that count launches | Under libvirt 9.0 they took the empty stand-in of a saved guest for a start, since that version writes its 16 MiB as `-m 16`. Both spellings now count. | Yes: the launch must still have exactly 16 MiB, and no disk, kernel or incoming state. |

## An old RBD image that a check reads

| check | change | as strict? |
| --- | --- | --- |
| `checks/ceph` and `checks/disks --storage ceph` | To read an old image, they restore it from the trash and put it back. They now put it back with the expiry that it had. They relied on `waves` deleting an image that somebody else had put in the trash, which was [a bug](bugs/delete-all-deletes-a-kept-image-that-was-once-restored.md). | Yes. The same bytes are compared, and the same images must be deleted. |
| `checks/ceph` | Its wait for a safe rack names its steps. | Yes. They share the same 180 s, and the rack is still asked every 2 s from the start, so a "safe" that comes too early still fails. |

## The test of two shut-off domains with one local disk

`LibvirtShutOffIT.aGuestWhoseLocalDiskAnotherDomainWritesTooStays` asked the driver for the obstacle. The leader now finds [two writers](who-needs-an-image.md#two-writers), on any host, so the driver has none to give.
`SharedDisksTest` and `LibvirtImagesIT.twoHardLinksAreListedAsOneImage` check that the pair is named, and `BelongingsIT.anImageThatAnotherGuestWritesByAHardLinkIsNotCopied` that the source refuses the copy.

For the same reason, the other guest in `DiskIdentityIT.anImageThatAnotherGuestNamesKeepsItsName` now only reads the image. One that writes it keeps the move from beginning.

A second model read this section and the two before it. It found the others as strict or stricter, and this replacement slightly weaker, since nothing checked that a real shut-off domain lets go of the disk when that is detached.
`twoHardLinksAreListedAsOneImage` now does. No single test takes a real pair through the leader's refusal.

## The destination of a switchover, in the audit

`bench/faults --night 2363` failed `durable` at abc86f6d. A host that had been cut off began to receive an aborted attempt, and dropped it, while a later attempt was copying to another host.
The audit took the last host that had begun to receive for the destination. So when the true destination crashed and its commit was reverted, the audit called a right status wrong.

`GuestHistory.destinationAt` now passes over a copy that began after the source had begun to send and was destroyed before the stop, if the copy that was begun for that sending is still there.
A second model read the first version, which fell back to any earlier copy, and showed that a cut-off host of an old attempt could then excuse a long pause. These conditions are the ones that it proposed.

## Resolve beside a silent host

`resolve VM` is [now refused](bugs/resolve-runs-a-guest-twice.md) while any host is silent, unless it has `--anyway`. A second model read these changes.

| check | change | as strict? |
| --- | --- | --- |
| the simulated operator | It adds `--anyway` when no host runs the guest. | Yes on safety, and the audit has no new excuse. Random trials now seldom have a plain `resolve` accepted. |
| `DoubtTest.anEarlierAttemptsDoubtResolvesNoLaterOne`, `RegionNightsTest.aVmWhoseCommitIsRevertedLate…` | Their words have `--anyway`, and the first names the refusal that it expects. | Yes. The first edit declared the host off instead, and the reader showed that this could hide the bugs that they guard. |

## Definitions and servers that now count

| check | change | as strict? |
| --- | --- | --- |
| `ShutOffVmsTest` | A definition that an agent only names now stays, though a VM of that name runs elsewhere. | Stricter: fewer racks are safe. Nobody else has read it. |
| `ServedDisksTest` | A server that a drain has emptied now bars its store. | Stricter, and likewise unread. |

## An overlay that the definition called raw

`LibvirtDiskMovesIT.anImageThatTheNextBootRestsOnIsNotLeftBehind` pointed the stored definition at a qcow2 overlay and left the disk's format as `raw`. That boot would never open the backing image, and since b2ca9eed the agent reads no header of a raw disk. The definition now says `qcow2`, and the test expects the same refusal. Nobody else has read the change.

## Three tests that were overwritten

e75639e4 wrote a new `CommandCostTest` over the old one. That dropped `aHeavyCommandIsLoggedOnlyAfterTheSwitchoverThatItFound`, `onlyACommandThatCouldAlterThePlanBringsANewOne` and `aVeryLargeHallIsForecastWhole`.
All three pass unchanged on 4089a85b. They have yet to be put back, from 039c8988, under another class name.

## Left VMs and agents that list no marks

`ShutOffVmsTest` and two tests of `StayingDefinitionsTest` [changed with the use marks](use-marks.md). A model-run test read the change to `ShutOffVmsTest`. It found the old expectation to be the bug, and the new test slightly less strict:
it would also pass if a restart lost the decision, which `StayingDefinitionsTest` covers.
