# Three tables, and a derived state

## The problem

The ledger kept one `VmState` for each VM, with 40 fields. They mixed what files said, what agents saw and what commands
asked, and several were conclusions: `cancelled`, `third_hall`, `emptied_hosts`, `goal_hall`. Every record that changed a
premise had to mend each conclusion, and the newest bugs were all one that it forgot. New files built a whole new fleet and
carried each VM over, clearing 23 fields by hand when the halls changed. 98 lines asked which format they replayed.

## The design

Each table has one kind of writer, and holds no conclusion. `VmStates.derive` joins a VM's three rows with its drain and its
group's state. `Invariants` derives everything again and compares, and the random logs run that after each entry.

| was stored | is now |
| --- | --- |
| `goal_hall`, `priority` | read from the VM's drain |
| `cancelled` and `called_off`, and a pass after each entry that turned one into the other | one mark, which holds unless the group runs split after a move |
| `emptied_hosts` of each VM that was asked back | the hosts of the drains with higher ids |
| `third_hall` | a request rests while the VM is in neither hall |
| `suspended_splits`, and each split's `awaited` | one record of a split, and each VM's `awaited_until_epoch_ms` |
| 23 fields to clear | two messages, `Journey` and `Assignment`, which the next evacuation drops whole |

New files are compared with the last on any thread (`Intake`), and the ledger visits only the rows and hosts that differ.
The log's entry is still the whole inventory. A control plane's small changes would call `Fleet.declare` directly.

## Options

None but the chosen ones was built. The others failed on paper, against the ledger's tests.

| question | option | outcome |
| --- | --- | --- |
| Which drain has a VM? | Derive it from the drains that cover its host | A VM that is asked for and then restarted on another host would lose its request, which the manual promises to keep. |
| | Store the drain's id in the VM's row | Chosen. `Newcomers` is the one place that assigns a drain without a command. |
| How are the tables held? | Three maps, joined at each read | Each status read would copy three maps on the leader's thread. |
| | One immutable record for each VM, which holds its three rows | Chosen. A read still copies one array. |
| What is a VM's identity? | The hypervisor's UUID | Bare QEMU often has none, files need not give one, and a cold move may change it. A wrong match would drop a VM's rules. |
| | A serial number of the ledger's | Chosen. Agents and attempts still name a VM by its name, which is unique at any one time. |
| What do windows in seconds count from? | The drain's acknowledgement | A repeated `evacuate` would reopen a closed window. It stays a field of the assignment. |

## Absence

A VM that is not seen keeps its room, its spread rules and its group. An unknown VM does so until the operator's word, and
one that has stopped for 2 minutes.

- **Why not `max_split_s`?** It may be 15 s, which is less than a restart takes. At its usual 600 s, each deleted member would
  hold its group for ten minutes. Two minutes is a judgement, and was not measured on real tenants.
- **The group has no goal meanwhile,** rather than a goal that admission refuses. Otherwise the plan would keep room and a turn
  for moves that cannot begin. The price is that no plan knows the reason, so status and the events take it from the ledger.
- **A split group never waits,** since it is better whole without one member than split.
- **A deleted VM cannot be told from a crashed one.** So a VM that ends with its host, or within 2 minutes of a switchover, is
  `LOST` and stays in status. Any other leaves it, and leaves the ledger too if no files, command or report need it.

## What it costs

Milliseconds on the decision thread for 100,000 VMs on 5,000 hosts, in three warm rounds. The four cores also ran a lab, so
only large differences count.

| | before | first draft | now |
| --- | ---: | ---: | ---: |
| the first inventory, when nothing moves yet | 63 to 153 | 393 to 488 | 271 to 415 |
| `evacuate` | 250 to 335 | 675 to 705 | 151 to 212 |
| files that change one row | 14 to 32 | 4 | 3 to 4 |
| `cancel --all` | 375 to 436 | 314 to 503 | 72 to 143 |
| heap, MB | 93 | 75 | 75 |

The first draft visited VMs host by host, and indexed each again at every change. The first inventory is slower because its
rows are no longer built on another thread. An `evacuate` of one rack still reads every VM once, to find old cancels.

## What went wrong

- The first version left the blocked groups out of the events. 13 of `SimulationTest`'s cases said so at once.
- I expected unknown members only from wrong files. In seed 35 a tenant deleted a member before its host's first listing was
  logged, and the group was blocked for good. That is the rule as meant, so the seeded operator now gives the word that status asks for.
- The first draft had 6,940 lines, more than the 6,746 that it replaced. The indexes that make work grow with the
  change cost as much as the old formats had. Merging repeated rules brought it just under.

## Not done

All drains share the evacuation's two halls and its clock, and no command opens another kind. `Drains.isMetOn` already judges a
move within a hall, but splits, `Inbound` and the planner's `Goal` still know two halls. Attempts are keyed by name.
