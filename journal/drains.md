# Drains of hosts

## The problem

The ledger knew one evacuation between two halls, and "due" meant "in the wrong hall". To patch a host, an operator had to
call it a hall and wipe the schedulers afterwards. A sick destination could not be emptied during a night.

## Which drain has a VM?

Only the last option was built. The others failed on paper, against these cases.

| option | outcome |
| --- | --- |
| One `Assignment` for each VM, which the later request overwrites, as [planned](three-tables.md) | A VM that has crossed and is then drained within its new hall leaves the night's counts. Ending the drain cannot restore a `move` or a cancel that it overwrote. |
| A list of assignments | Every arrival, revert, reboot and new file must keep the list right, which is how the old fields went wrong. |
| A drain claims whatever is on the hosts that it has out | Chosen. A VM that lands on the host, or is created there, is claimed with no further rule, and to end a drain changes no row. |

So there are two kinds of row. A `Drain` of the evacuation follows a VM wherever it is restarted, as the manual promises, and all of
them share the clock that `schedule` sets. A `HostDrain` has its own clock and follows hosts. A VM's row holds only the id of
the last drain that a cancel holds against.

## When requests differ

| case | rule | why |
| --- | --- | --- |
| The night and a drain within the hall | The VM goes with the night, as urgently as the drain | One move serves both. |
| The same, before the night's start | It moves within the hall | A sick host cannot wait for tomorrow. Derived state has no clock, so the ledger notes when the start has passed. |
| The whole hall is to be emptied | A drain with no `--to` follows that request, at once | No host of the hall may take the guest. The reply says so. |
| A drain splits a staged group, and is then ended | The group goes on | The split's record holds its hall. |
| `cancel --all` | Pauses each drain | To end them would open hosts that may be rebooting. |

A VM has a second `Journey` for drains. With one, each later drain moved the night's finish and could make it late.

## The program of a rolling drain

The danger is a host that is given back while a program still works on it. That needs two commands, or one that was killed and
left its program running. The ledger names one machine for a drain, a file lock allows one command there, and `flock` holds a
lock for each program that outlives the command. A lease in the ledger was rejected: its lapse says nothing of the program.

## Planning on a copy of the ledger

`Preview`, `Groundwork` and `Terms` restated the ledger's rules from rows of status, in 730 lines. `WhatIf` applies the real command to a
restored snapshot. It still runs on the operator's machine, which spares the leader. Two things changed: a plan is refused
where the command would be, and the command must be of the schedulers' log format.

## On a lab

`lab run examples/drains`, on three cores with stand-in hypervisors. The urgent drain's first byte came 0.33, 0.27 and 0.26 s after it
was asked for. In the second and third runs the leader was killed, during the urgent and during the rolling drain. Both drains
finished each time, and every promise held.

## What random logs found

100 seeds passed at once, and 8,000 did only after four fixes. Three were derived states that a change of scopes or a resume left
stale. The fourth mattered more: a group keeps the hosts that it last left, so a later drain of one member made racks that were
called safe reserved again.

## What was missed

The ledger was to shrink below 6,746 lines, and grew to 7,800. I expected drains to replace the evacuation's special cases. But
those are documented behaviour that drains do not share: one clock that repeats and trials reset, `return` by swapped halls,
moves back that outrank a scope, and cancels that a later `evacuate` lifts. To drop them would break released commands.

## The start and the deadline, and the way back

| command | the start and the deadline |
| --- | --- |
| the first `evacuate` | Both are set. |
| an `evacuate` that adds VMs, with a new `--start` | Both are set afresh, and so are the windows in seconds of the VMs that it asks for. The real night needs this after a trial. |
| an `evacuate` that adds VMs, without `--start` | Both stay, unless nothing was due and the deadline has passed. |
| an `evacuate` that adds none | Both stay. A different `--start` is refused, unless it is within 5 s. The later of the two then holds. |
| `schedule --start` | The deadline moves with the start, unless the night is under way. |
| `schedule --deadline` | This deadline overrides the site's until it has passed. |

VMs that were in the other hall throughout stay, unless their group returns. A VM whose host is full, cordoned, off, no longer
listed or too near its spread group gets another. If the agent or hypervisor of an original host does not answer, or
the plan does not fit, it exits with 3 unless given `--anyway`. So does a repeat that asks again for cancelled VMs.
A deadline in clock time does not carry over, nor a window that has closed by the clock.
Windows in seconds count from the `return`. A repeat never turns the halls again. The site's own files do, and a later
`return` still knows each VM's host.
