# Safe to power off

An operator cuts a rack's power on this answer, and 2427b3e could get it wrong. It looked only at what a host held now. A
move back that waited behind a pause entered a rack that had been called safe. A VM whose QEMU lacked the agent's monitors was
`GONE`, and its rack safe. The answer is now a [promise](../docs/promises.md#safe-to-power-off), decided in `PowerOff`.

## What can enter an empty rack with no further command

The first guess was moves back and staged groups. Reading the ledger's records one by one gave more:

| way in | why it is easy to miss |
| --- | --- |
| a move back that has committed | It is no longer due, but a revert makes it due again, on any host. |
| a move back whose VM is gone | The request stands again when the guest reappears. |
| any declared group, staged or not | A revert of one member splits it, and a split group that stalls turns back. |
| a host that was declared off | It takes guests again as soon as its agent joins. |
| the record of an earlier evacuation | Its racks were empty when it closed, and the way back has filled them since. |

The third decided the design, since a group that turned back could use any host of the hall.

| option | racks that are safe while groups have yet to cross | cost |
| --- | --- | --- |
| keep the freedom, and call no rack safe while a group is due | none, at any site with a declared group | the answer is useless until the night is over |
| turn back only to the host that each member left | all but those hosts' | a group whose host is cordoned or silent has no way back |
| **that host, or any host that holds a guest** | the same | it waits if all of those are closed or full |

A host that holds a guest has not been called safe, or else a later command filled it, so opening it costs the promise nothing. Only the
last option was built: the first fails by its definition, and the second is the last with fewer ways out. The ledger enforces it at
admission. It keeps the host that a VM last left, because its first home may have been called safe before a trial move brought it back
to another. A split that no move caused, such as a member's reappearing, clears that record for the same reason.

A move back may still use any host, so it reserves the whole hall. Holding it to its home would keep other racks safe, but a VM
that was born in the other hall has none, and a cordon frees a rack in one command.

## A cordon against the way back

With its own hosts cordoned, a group that turned back had nowhere to go, and stayed split past its limit.

| option | what it costs |
| --- | --- |
| the way back overrides the cordon | A cordon no longer means "nothing enters" or frees a rack, and the audit needs an excuse. |
| **the two exclude each other** | A cordon is refused for the minutes of a split, and a group on a cordoned host is blocked, with the command that frees it. |

Only the second was built, since every promise stays as it was. Three more ways to close the way back went with it: a move back
could take the room, a survey could drop the emptied host, and a survey that listed a member on its new host hid that it had crossed.

## VMs that were never seen

The log recorded only differences from the inventory, so it could not tell a VM that had ended from one that no agent had ever
listed. The leader's memory of earlier listings would do until a failover, after which a deleted guest would need the operator's
word. So the first sighting is logged: one small entry for each host that has guests, once.

## Guests that the log does not explain

A guest that had been seen, and was then restarted without the agent's monitors, read `GONE`, and its rack was safe. Keeping such
a VM unknown would need the operator's word for every guest that a tenant deletes. So the drivers read the process table
instead, and list any QEMU that they cannot drive. With the name of a VM of that host, it is that VM, blocked for a cold move.

Any other guest that the log does not explain is a stray, which status names. A stopped one is not added to the log as a running
one is: it may be a leftover copy, and the VM that it stood for would then not be found where it really runs.

## What the checks catch

The audit's checker was run on b743286 with one rule taken out at a time, over seeds 1 to 1,000 of `bench/faults`:

| rule taken out | racks called safe | seeds that break `safe-racks` |
| --- | ---: | ---: |
| none | 24,421 | 0 |
| a move back reserves the hall | 24,708 | 3 |
| a split group's hosts are reserved | 24,818 | 0 |
| a group turns back only to those hosts, or to hosts in use | 24,421 | 0 |

The random faults last a minute, and a group turns back only after several, so the seeds do not reach the last two rules.
`SafeRacksTest` scripts both.

The checker first judged only the next guest to arrive after a read, so one that was asked for, or that a tenant booted, hid all
that followed it. It now judges each. A group that turns back is excused only while its host holds another guest.
That excuse was at first too wide: it covered whole groups too, and guests that had died before the read.
