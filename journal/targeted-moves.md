# Moves to a target, putting VMs back, and dry runs

## The problem

In a trial on six libvirt hosts, a new operator could not move a VM to a chosen host. A rolling drain turned 2, 2 and 1 guests into 2, 3 and 0, and had no dry run.

## A target is a rule

`move --to`, `drain --put-back` and `rebalance` are [the one kind of request](one-request.md) with members. A member's row has a target: a hall, or a rack or a host of it.
The VM's derived rules carry it, and one more hard `Constraint` bars every other host. The planner, admission, seeds and bookings needed no other change.

| question | option | outcome |
| --- | --- | --- |
| How is a VM held to its target? | The host that a goal prefers, as `return` has it | A VM whose host is full would go to a third, which the operator did not choose, and which is a needless move when putting back. |
| | **A constraint** | Chosen. A preferred host is exempt from the VM's `needs`, since it ran there. A target must not be, and a test holds that. |
| Does a target outrank a drain of the VM's host? | Always | A blocked target would keep a sick host from emptying. |
| | **Only a `move --to` that came after the drain** | Chosen. The drain then prefers the target's host, so the VM mostly still moves once. A group that is to change halls waits for a member that a later drain moves. |
| When does a VM that is put back become a member? | When it leaves its host | A group that is still crossing outwards would look as if it had been asked back. |
| | **In the command that gives its host back** | Chosen, and so only a command creates the request. It costs one pass over the VMs for each host. |
| Which request brings it back? | `return-NAME`, as `return --drain` has | It would open and end at every host, and need a pause of its own. |
| | **The drain itself** | Chosen. One pause, one watch and one record cover both ways. The price is that `--end` first gives the hosts back, and only a second `--end` calls off the rest. |

Only the chosen options were built.

## Two moves for each VM

A VM moves a third time if its stopover is taken out while its own host still is, or if the next host's guests take its room at home. So a turn lasts until the host's VMs are back,
and a waiting host is passed over while it shelters guests of one that is in its turn. A VM that its host cannot take holds up no turn, or one tenant's boot would stop a night of patching.
The price is time: the way back and the next host's way out do not overlap.

## The rolling forecast

The old forecast took the time so far, divided by the hosts begun, for each waiting host. That ignores their sizes, and counts one hold for two hosts after the first turn.
The drain's row now keeps its last 15 turns, and the forecast plays the rest in their slots. `TargetedMovesNightsTest` drains six hosts of one to six guests, each kept for 40 s.
A cell has the least and the most of all forecasts from the first finished turn on, against the true time.

| an emptying takes time by | one at a time | two | one, put back | three, put back |
| --- | --- | --- | --- | --- |
| the host's memory | +1 to +28% | +5 to +10% | +2 to +43% | +9 to +17% |
| that memory over the lesser of its rate and its guests' streams | -1 to +1% | -1 to +2% | -1 to +1% | 0 to +8% |

The first row was a wrong guess: a host with one guest is held back by the rate of one stream, and taught a pace that was too slow. The old formula was not run on this test.

## Dry runs

`evacuate` previews on a copy of the ledger. At 100,000 VMs, to load such a copy alone takes much of the second that a dry run may have. So the leader checks the command against its hosts,
and hands over the VMs' shared rows. Another thread gives them their goals (`Supposition`), and runs the real planner on each turn, in a site of that turn's hosts and a few roomy ones.
The way back is taken to last as long as the way out. In five simulated drains the number of moves was exact, and the time within 20%.

The cost is a second place that works out a drain's goals. It knows groups, windows, closed hosts, exclusions and disks, but not the other open requests, nor a group's mates' windows within a hall.
[The list of earlier figures](runs/earlier-figures.md#dry-runs-and-rebalancing) has the times. A drain of a whole hall misses the second, since the planner needs about 0.15 ms for each move.

## What the random logs and the fault trials found

| fault | rule now |
| --- | --- |
| After a drain's commit, a member had no goal until it landed, while its group had one. | A VM with a target has yet to move whenever it is not in that target. |
| A member that turned back landed behind its group, and joined the request only when it settled. | It joins at its commit. |
| Files grouped the members of two requests, one of them paused. | They take one request, and keep their targets. |
| After `--end` of a drain that was still putting VMs back, files would have given it its waiting hosts again. | Files add hosts only to a drain that has some left. |
| `--targets 34`: a repeat of such a drain was accepted, and took no host out. | It is refused. |
| `--targets 40`: a group waited for a member whose drain was blocked, and read "queued". | It is blocked, with that member's reason. |
| On real processes, two overlapping drains that put back left a VM on its stopover, which the second took for its own host. | A drain does not put a VM back on a host that only sheltered it for another. |
| A later `move --to` took the room of one that had been accepted. | It is refused. |
| Files put a VM's own host in its target rack, and its request never ended. | That meets it. |
| Failed checks paused a drain without raising the revision, so bookings outlasted their goals. This was older. | A pause raises it. |
| A drain's VM was blocked with "the last time, ;", since the reason was read from the evacuation's record. This was older too. | It is read from the attempt's own. |
