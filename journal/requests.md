# What may change a request

## The problem

Some thirty bugs had one root. A request was a single field, which circumstances overwrote or passed over: a revert, a
retreat, an exclusion, a new group, files that lacked the VM. Format 3 has one rule: only a command changes what was
asked. The options below were weighed by reading, and only the chosen ones were built.

## A cancel that cannot be obeyed at once

| option | outcome |
| --- | --- |
| refuse it | `cancel --all` would fail just when the night goes wrong. |
| clear the request at once | It strands a split group. |
| apply it at each place where a VM can become due again | There are five such places, and the next would be forgotten. |
| mark the VM, and look at the marked ones after every entry | Chosen (a1ecdd7). The fleet keeps the few that have a move ahead, so the look is free. |

## Which splits go on through a pause

A flag in the split's record would have needed a guess for stored splits. The ledger already knew: a member that a move
took across has the host that it left, and that is cleared when a group is found split. So no field was added.

## Files that conflict

Any rule for merging a due VM with a cancelled one drops one of two acknowledged commands, so those files are refused.
A new host is cordoned and not refused, since that loses nothing, and files must be able to tell the truth about hosts.

## Undoing an entry

| option | outcome |
| --- | --- |
| a copy before each entry | A step for each VM, in every switchover's pause. |
| an undo record in each method that changes state | Every later change would have to remember it. |
| a snapshot now and then, and a replay after a fault | Chosen (a1ecdd7). It rests on what `ReplayTest` already shows, that a snapshot loses nothing. |

## Wrong guesses

- Keeping a VM that files leave out only if it had rules was not enough. A plain guest that is forgotten for 40 ms gives
  its room away.
- A VM whose host the files had dropped looked as if its request were unmet, since that host is in no hall.
