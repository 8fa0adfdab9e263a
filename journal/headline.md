# The headline says what is happening now

## The problem

In a model-run trial, status and the page led with "Done" of an old evacuation while a rolling drain rebooted a host, while all moves were paused, and after a host had died with three guests.
A VM that ran on two hosts got one line near the bottom, and no event or metric.

## The design

| option | why not, or why |
| --- | --- |
| Reorder the caveats. | Caveats say what will be amiss when an evacuation ends, and only in its hall. A silent destination or a pause is neither. |
| Let the outcome follow the newest request. | `status --watch` and the alerts rest on the evacuation's outcome, so scripts would change their meaning. |
| **Add a list of present troubles, and let a drain give the words for the work.** | Chosen. The outcome stays the evacuation's. |

Troubles are two kinds of event, `TROUBLE` and `TROUBLE_OVER`, with a field that says which. One pair lets a reader follow kinds that are added later.
The ledger keeps those that stand, so a new leader repeats none, and ends none before it has had time to see it again.

A stray that runs is no proof of a second copy: a guest that was migrated by hand looks the same until its old host lists again, which can take 20 s.
So the leader asks the owner for a new listing, and the VM counts only if it is in that one too (`SecondCopies`). Status shows the announced event, and so lags it by up to a second.

## Lasting waits and standstills

A VM that waited for a silent agent was `WAITING` for ever. It is now blocked after 5 minutes, which is longer than most hosts take to boot, and commands do not restart that time.

Only a slow log and mixed agents used to withdraw the forecast. With starved agents it stayed about 37 s ahead while nothing landed. Listing more causes would miss the next one, so `Standstill` judges the forecast itself:
if moves are being tried, no VM has landed for a minute, and the time left has not fallen by 6 s, there is no forecast. A single long copy is no stall, since its forecast falls.
A first version counted only moves that were running, and so stayed green in a test in which no stream could open: those moves were parked.
