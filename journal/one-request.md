# One kind of request

## The problem

A request was stored in three ways. The evacuation had `Drain` rows and an `Assignment` for each VM, a drain of hosts had a `HostDrain`, and a move back had
an `Undo` in its VM's row. Two sequences of ids were ordered against each other by noting the last drain in every other request. A VM's moves were recorded
in four fields, and a drain's given-up VMs in a fifth. Events could write all of these, and three of the failing fault trials were events that had made or erased a request.

## Options

Only the last was built. The others failed on paper.

| option | outcome |
| --- | --- |
| Every request claims the VMs on its hosts, as a drain does | An evacuation follows a VM that reboots elsewhere, and `move` has no hosts. Both are documented. |
| Every request lists its VMs | [Tried on paper before](drains.md#which-drain-has-a-vm): each landing and boot would have to keep each drain's list right. |
| `drain --hall` rewrites the files' `evacuate`, as `return` does | It would give the drain the evacuation's status at once. But the files' halls say which way the links' counters count, the next `survey` would end the drain, and two halls could not be emptied together. |
| **One row, `Request`, with two ways of having VMs** | Chosen. A request has its members, or the VMs on the hosts that it has out. |

The table is keyed by id, and `Requests.put` and `remove` are its only writers, so an applier of logged rows needs nothing else. `EvacuationScopes` and `NamedRequests` are indexes over it.
A request with a name is listed, steered and reported by itself. `return --drain` was the test of the design: it is a named request with members, and it got
`drains`, `--pause`, `--end`, a forecast and a report from the drains' code, for about 130 lines. `move --to` and `drain --put-back` can be the same kind of row.

Format 5's two sequences become one by putting a drain's number in the upper half of the id. A table of new numbers was the first idea, but a follower converts attempts without a ledger.

The ledger did not shrink as hoped. It had 14,214 lines, 14,358 once its packages were split, and 13,959 without format 4. One kind of request brought it to about 14,240, since the
rules stayed and the records gained counts. The fixes below and `return --drain` added about 500.

### What is still apart

- The evacuation's requests share one clock and one pause, which are in the settings, and one record. `schedule` sets them before any request exists.
- A VM has two memberships at most, and they are named fields, not a list. Its part in the evacuation holds a cancel and a published move even when no request names it.
- The rules that rank requests are as they were. The audit holds the product to them case by case, and no simpler order was tried.
- A drained hall gives status its headline, but the verdict's outcome and the metric of safe racks stay the evacuation's, which scripts rely on.

### A drained hall

`drain --hall` lacked four things that `evacuate` has.

| lack | now |
| --- | --- |
| `RACK_SAFE` events | The leader judges the racks of every hall that is being emptied whole, by one rule. A safe rack is keyed by hall and name, since halls may share names. That also made `waves racks` stricter for a drained hall: as for the evacuation's, a rack with storage now waits until every host that could use it has listed its guests. |
| a start | It is a pause that the first entry after that time lifts. The planner's own start for a drain was not used, since a VM has one goal, and a scheduled drain would have held a VM that another request wants now. The price is that there is no forecast before the start. |
| the links' record | A second series of the same points, kept while a hall is drained. |
| a verdict | The headline and its colour, while no evacuation has been asked for. |

## Only a command creates or ends a request

| trial | cause | rule now |
| --- | --- | --- |
| mixed 9500596 | Files grouped cancelled VMs with a drained one. Each got an `Undo`, and one kept it after leaving the group. | That a group follows is a mark on its split. Who follows is derived from the present members. A member that files added after the drain's move, or that a cancel stopped, starts no following. |
| mixed 9500770 | A reboot on another host erased a move back, since a different `evacuate` was the latest to cover that host. | A move back overrules every earlier `evacuate` that covers the host on which it was met. |
| cached 77000072 | Files revived lost members on a host that was off, and the group went on through a cancel. | A group goes on through a cancel only if it is split without its presumed members. |
| mixed 4200009 | A drain's switchover dropped a move back that had been met, and was then reverted, so an older `evacuate` took the VM. | The overruled request is kept until the VM lands. |
| mixed 4200005 | A cancel came between a move back's commit and its landing. The landing passed for a drain's move, which the next `move --back` undid. | The attempt notes whose move it is when it commits. |

The last two came from 200 fresh mixed trials, after the first three were mended.

Deriving has one cost. A follower whose mates ahead have all stopped now stays, where its stored request took it to an empty hall.

## Closed hosts

Any `evacuate`, `move` or new drain used to open the closed hosts of the halls that it might fill. Now `cordon --undo` opens a host, and a swap of the halls opens a hall.
A swap is known by where that hall's last `evacuate` sent its guests. `drain --to` at first opened the hall that it names, so the drain of one sick host could fill racks that were about to lose power. It now does so only if it drains a whole hall, and that is such a swap.
The price is that a trial `move` or a `prepare` under swapped files needs a `cordon --undo` first. The blocked VM's reason names the hosts, and `--hall` opens all at once.

## A group turns with a host for every member

In drains 9500164 the dispatcher asked of each member whether some host could take it. That host's last guest left a second later, which closed it. One member went back and the other waited for good.
The leader now places all such members together, and the entry that turns the group stores each host as the one that the member left. That field already keeps room, reserves the rack and refuses a cordon.
A group that was only found split reserves nothing, since that would make it count as crossing and override a cancel.

Two waits could last for good without being called blocked. A VM that no host takes for a minute is now blocked. So is one that waits for blocked mates to join it (disks 9500700).

## Records

A report summed the memory of the rows whose state was `moved` at that moment. So a later drain, a deletion or a second hop changed it. A journey now counts its switchovers and their memory,
and notes if its VM was given up or died. A row's state may still turn to `gone`, and its figures stay.

An urgent drain beside an evacuation read "late" though it ended in time. Its forecast counted all moves under way as ahead of it, though those of a lower priority give way.
On `examples/drains` with links of 2 Gbps it forecast 28 s for a drain that took 3 s. They are no longer counted.

A `cancel` of a VM in a paused return counted no VM in its reply, and `why` then described the drain's earlier move. The reply now counts it, and `why` calls it cancelled until something moves it.

## Two faults that another draw of the random logs found

A failed check that paused the evacuation took its VMs' goals away without raising the ledger's revision, as a command does. Their bookings stayed open until the next command, even a refused one.
The pause now raises the revision itself, and the random logs check that no unused booking outlasts its goal.

A `move --back` within the hall outranks an earlier drain of the VM's group to another hall. The other members kept that drain's goal, though they could not commit without the VM.
They now have no goal until the move back ends, and `why` names the member that they wait for. To let the drain go first was rejected: a move back waits only for a later drain,
and from the other hall it would have fetched the whole group back.

## Left open

A restore that is found late can show that an aborted move had crossed, which renews a move back that had been met. Random logs 30 and 270 then let the VM into a rack that had been called safe.
Such a VM now [keeps off every host but the one that it left](bugs/renewed-move-back-enters-a-safe-rack.md).
