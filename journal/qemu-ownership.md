# Knowing an attempt's QEMU

## The problem

An agent must resume or destroy only the process that an attempt sent from or received into, and undo only that attempt's
stop. It may be a later agent, days on.

| option | outcome |
| --- | --- |
| a file with the boot id, process id and start time | Not built. QEMU's own ids are wrong in a container, and the file can be deleted with the sockets. |
| **an object inside QEMU** | `authz-simple` holds any text and does nothing. It ends with the process, and is written in order with `stop` and `cont`. |

A file is still needed for the time before QEMU answers (`PendingStart`).

A migration by hand is told from the attempt's by its capabilities, by the attempt never having stopped the guest, and by
the figures of the attempt's own finished migration, where the agent lived to see them. A QEMU that an earlier release
left has no note, and is judged by its capabilities. If it is merely paused, nobody knows by whom, so the agent asks.

## What it cannot tell

- The proof that a copy never ran ends with that copy's process.
- If the agent dies with the guest stopped, and somebody both resumes and pauses it before the next agent starts, that
  agent resumes it.

## Suspicions from reading the driver

| suspicion | outcome |
| --- | --- |
| `resume` gives a suspended guest the fatal `cont` | It could. Such a guest no longer reaches `postmigrate`. |
| a dead disk after a revert | The same resume as after an abort, so it probes the disks. |
| `Starter.end` leaves a second QEMU | It could. The start now stays pending. |
| a frozen watchdog holds the second monitor | It could keep a new agent out. The first monitor is now tried after 3 s. |
| a late answer matches a command of the next connection | Each connection counted from 1. Each now counts from a random number. |
| free-page hinting keeps round one from ending | Hinted pages leave QEMU's list uncounted. `Rounds` now counts what is neither sent nor left. |
| settings stay after an abort | They did. The note keeps the earlier ones, and settling puts them back. |
| a new agent cancels a migration by hand | It did. It now ends only an attempt's. |

Each but the second has a test in `QemuOwnershipIT`, `QemuHazardsIT`, `QemuDriverTest` or `RoundsTest`.
