# What replay may do

## The problem

Three faults of 2427b3e had one root: an entry, once logged, is replayed by every replica for ever.

- A survey dropped a VM that an unsettled attempt still named. Every later leader died on it, from a snapshot too.
- An `exclude --undo` of 24 MiB named one VM four million times. On a 512 MiB heap the replicas ran out of memory.
- Replay's meaning had changed several times under format 1, so mixed releases could differ in silence.

10,000 seeds had missed the first, because the simulated operator never surveyed or declared a host off.

## Formats

| option | outcome |
| --- | --- |
| a flag in the entry for each change, as `cancels_excluded` is | An older replica ignores the flag and differs. Not built again. |
| one version for the entry, and the old rules kept for old entries | Chosen (a5b98cc). The old rules cost a few lines each. |
| a snapshot before each upgrade, and only the new rules | A killed cluster cannot take one. Not built. |

`ReplayTest` guards it with 40 random logs of 300 entries for each format, and a digest of the ledger after every entry.
2427b3e itself recorded those of format 1. A digest covers only the fields that its format had, and no wording.

## Faults

Stopping at a broken invariant, as a single process should, would here stop all replicas at the same entry, again at each
restart. So the ledger reports the fault, aborts an undecided attempt that is at fault, and goes on (71d842d). In formats 1
and 2 an entry that throws halfway stays partly applied. From format 3 it is [undone](bugs/entry-half-applied.md).

The dropped VM is kept as a record that is gone, made from the attempt. The same step mends a damaged snapshot of format 1.
Making every reader tolerate a missing VM was the other way, but each new reader would have had to remember it.

## Memory

A limit on bytes does not bound memory: two bytes on the wire make a whole VM. So a command is measured on the wire, before it
is parsed, against a third of the heap. With 512 MiB, five different inventories of 130,000 VMs in a row were taken and then
replayed, and one of 400,000 was refused. A folder that the large `exclude` had stopped opens, as repeated names are dropped before parsing.
Guests that agents find are [bounded by the inventory](bugs/found-guests-fill-the-heap.md).

## The clock

The first design restarted the clock for any new work once earlier work was over. The outside check empties a rack and then the hall, and
rightly expects one deadline for both. So more VMs restart it only with a start of their own, or after the deadline has passed (0259721).
A repeat with another start is refused, since it can neither be obeyed nor ignored.

## Does the search find such faults?

Both searches were first tried on the known fault, and neither found it.

| search | first version | after it learnt to drop hosts that are off, with their dead VMs |
| --- | --- | --- |
| random entries, on 2427b3e | 0 of 2,000 logs | 10 of 2,000 |
| the simulated operator, with the fix taken out | 0 of 1,500 seeds | 1 of 1,500 |

The wider operator (c8ebe26) broke no invariant of the mended ledger. What it did break:

| what | whose fault | now |
| --- | --- | --- |
| `tenants`, when tenants rose just before or after a budget was raised | the audit's | fixed |
| `safe-racks`, when a group was asked back just after a member was deleted | the audit's | fixed |
| `durable`, when a host was emptied whose dead guest had mates elsewhere | the audit's | fixed |
| `safe-racks`, when a copy came and went during a slow read | the audit's | fixed |
| `durable`: files put a VM on the wrong host, a move was tried there, and right files were then ignored | the ledger's | the files outrank a host that no hypervisor confirmed |
| `safe-racks`, when later files added a host to a rack whose other host was cordoned | the promise did not name that command | it does |
| `affinity` for a staged group on slow hosts, and attempts that stayed open for a blocked group | the dispatcher's | fixed (7eb80f5) |
| `budget`, when a powered-off host's bytes still arrived | the simulator's | fixed (66e49a3) |
| `tenants`, for a dead VM that the files dropped with its host, and that came back without its limits | the test's: the ledger forgets such a VM | stated in the manual, and no longer drawn |
| `durable`, for a guest that was booted elsewhere and died before any agent listed it | the test's: nobody can know of that | no longer drawn |
| `budget`, in 2 of 900 seeds: a budget was set to 0 during a cut, and 2.6 MB that the kernel held arrived when it healed | a real limit | stated in the promise; the lowest budget drawn is 2% of the link |

At 7eb80f5, 9,999 of 10,000 seeds pass, and no replica stops. Seed 5273 meets that last limit at 2% too: 53.8 MB were held before the budget fell
to 50 MB/s. No scheduler can call those bytes back, and refusing to lower a budget would be worse, so it is left failing.
