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

## What new files may change

New files change nothing that a command has set, or that a hypervisor lists. A VM that runs, has moved in this evacuation, is due, or was
excluded, cancelled or given limits stays known even if the files leave it out. Files that leave out the host of such a
VM are refused while it runs, unless running is all that is known of it. Any other VM that they leave out is
dropped, but gets its row back if it is booted; the last 10,000 such rows are kept. Where a VM without a row had
the site's limits, stricter ones in later files hold for it too.

| files that | result |
| --- | --- |
| put a VM in a declared group | The group is asked for, or excluded, as one. Refused if one member is to move and another is excluded, cancelled or asked the other way. Copies of that group begin again. |
| change a group that is crossing | Refused if they change its members, or close its way on or back: by a window, a `cold_move_reason`, a pause limit, a placement rule or too little room, or by ending its compression or dropping a compressed member's row, lowering `migration_cores` or naming a link that an agent has no address for. Until `max_split_s` has passed, also if they lower that, a budget, a rate on its path or its limits, rename a link, or change a store that its disks are leaving or bound for. Until then, a member that goes in mid-split counts where it last ran, here and for `exclude` and `budget LINK 0`. |
| leave a destination too little room | Its copies end, and are placed again. Room goes by a guest's true memory if that is more than its row's, and strays take room too. |
| drop a link with a budget, and add another | Refused, since it may be the same link. Reset the budget first. |
| lower a link's capacity | Its budget is held to that. |
| put a host in the hall, or in a rack, that `evacuate` is to empty | Its VMs are asked for too. |
| drop a cordoned host, and add one to its rack | The new host is cordoned, with a note. |
