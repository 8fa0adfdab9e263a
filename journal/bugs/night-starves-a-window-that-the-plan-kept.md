# The night starved a window that the plan had kept

**Found by** a model-run test of site files. With no fault and exact files, a VM missed its window in a hall that fitted.

**Cause.** There were two. Nothing held back a neighbour whose chatter took the room that the window needed. And a busy
move past its first round kept its rate, to save resent bytes, even from a VM whose window closed sooner. The rehearsal
had it give way.

**Fix.** `Stranding` has the neighbours wait if their chatter would slow a unit, and its window would then not hold four
copies. That factor is a margin, not a measurement. A busy lone move gives way to a window that presses and closes
sooner.

**Test.** `PlanAndNightTest.neighboursWaitForAVmWhoseWindowTheirChatterWouldCost` and
`aBusyVmGivesItsHostsPortToOneWhoseWindowClosesSooner`.

That left the bug on real processes. It was thought to show only there, but `simulate` on the script's own hall failed too: the two tests
had covered its parts and not the whole.

**The rest of the cause.** The chatter guard would not start v8 while v3 was under way, since the links had no room for the chatter of both.
It knew nothing of windows. So v8 began 13 s late, after v3's chatter had halved the room, and gained on its writes too slowly. It did
converge, so nothing throttled it.

The same mistake was looked for in 2,100 drawn halls of 4 to 14 VMs with short windows. The first 600 had 546 that fitted, of which 6 lost a window.

| change | what it cured |
| --- | --- |
| The rehearsal plays the rounds that a delay causes, for moves with a window. It had priced each at its top rate | 4 of the 6, which now start sooner or do not fit |
| Lower moves are put back where their chatter keeps a pressing window from starting | the other 2 |
| A guest that gains too slowly for its window is throttled, within its limit | a room that shrinks in mid-copy |
| The last moves' ends are no longer drawn together where they have windows. That had moved them before their close | 3 of 7 in the other 1,500 |

Playing those rounds for every move cut the mean error of the forecast only from 1.8% to 1.6%, and would count them twice in large halls. It was not kept.
Parking the lower move instead of aborting it would save its copy, but nothing would then bound how long it holds its destination.

**What is left.** On 1,500 further halls, which played no part in the fixes, 15 of the 1,324 that fitted had lost a window. Now 2 of 1,306 do. In those, busy
guests take most of a 10 Gbps link, the night falls a minute behind its plan, and the window then meets other moves or other chatter. Playing the rounds for every move
under heavy chatter cured none of them. The script passes on real processes, with stand-in guests.

**Test.** `PlanAndNightTest.aMoveWhoseChatterIsInTheWayOfAWindowIsPutBack`, `aHallFitsOnlyIfTheNightKeepsItsWindows` and
`aGuestThatGainsTooSlowlyIsThrottledOnlyIfItsWindowNeedsIt`.

**Groups that are found split.** Of 4,000 more halls, 3,516 fitted and 10 lost a window. Two causes were mended:

- The night leaves a VM to its turn for half of its slack. A split group whose window opened in that slack then took the VM's port until the close. Such a
  VM now presses at once. That cured 4 of the 10. On 3,000 further halls it cured none of the 8 that fitted and failed.
- In 3 of those 8 the plan had a split group whole with seconds to spare. The night allows it half as long again, and so turned it back. The plan now allows that too. Another hall of the 3,000 had begun to fail meanwhile, so 6 are left.

Pressing every window at its planned start cured two more of the first ten, broke one, and changed none of the further halls. It was not kept.

What is left has no common cause. A switchover at a pause limit of 30 ms is given up, and the window holds no second copy. A group that is timed for the opening ends
10 s late, in a window of 20 s. Or chatter puts the night a minute behind. A plan could only refuse all such halls, nearly all of which keep their windows.

**Cost.** Neighbours wait for a window, and a move that is put back is copied again. Of the 600 halls, 11 do not fit though their nights keep
every window, against 3 before. Most of them end within seconds of a close.

**A margin for staged groups, which was not kept.** Of `bench/planner agreement 1-900`, 706 halls fit, of which one loses a window (830) and one is late (285). In five that do not fit, plan and night leave different VMs.
In 830 a staged group takes the rate of a long copy for 45 s, later than was planned. Asking of every window the time of the longest such group beside it refused that hall,
and 23 more whose nights keep every window. That trades one wrong answer for 23.

## No plain "Fits" for these halls

The halls that are left now get the answer [not known](../not-known.md), which has the seeds, the causes and the cost. Seeds 830 and 285 still lose a window and end late.

## The last of 1,800

Of 1,800 fresh halls, no plain "Fits" left a VM, and one (700790) ended after the least deadline that gets that answer: at 183 s, for a forecast of 64 and a safe deadline of 140.

The fault was the dispatcher's. A group of five wrote 96% of its host's port, which just passes the model, so it was to commit at once. Its measured writes then lay on either side of the limit, and it was parked and resumed
every few seconds. A parked group starts again VM by VM only after 20 s in one spell, which took 100 s to come. Meanwhile it sent 300 GB for 80 GiB.

A group that has been parked four times and has got nowhere was already called blocked. If it may be staged it now starts again at once, and its admission allows for writes 10% above their samples,
as it does for a group that the plan stages (`AgreementTest.aGroupThatOnlyJustFails…`). To stage every group within 10% of its limit from the start was not chosen, since that splits groups which can commit at once.
