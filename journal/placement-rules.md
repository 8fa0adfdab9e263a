# Placement rules

A VM that needs a newer CPU "fitted" on hosts that lack it, and a soft spread group was dropped by the import. The one rule that
existed, spreading by host, was written three times: in the planner, in the ledger and in the reason for a blocked VM.

## One interface

A `Constraint` says whether it bars a VM from a host, and whether it parts two VMs. The planner passes it the VMs booked in the
rack. The ledger passes it every host that holds a copy of a mate or keeps room for one, at admission, after every command or
listing, and in its invariants. The audit has its own few lines, since it shares no code with what it judges.

Memory and vCPUs are not constraints. `Repacker` needs to know how far a VM is from fitting, millions of times, where a rule is
only kept or broken.

| question | choice | the other way |
| --- | --- | --- |
| Where does a soft rule go? | In a column of its own. | As a value of `spread_by`, a reader that lacks it would make the rule hard, and a VM could not have a hard and a soft group. |
| Members disagree on `spread_by`. | The reader makes the group rack-wide. The API refuses the mix. | Judging each pair would let two members share a rack that a third had ruled out. |
| A split group turns back to hosts without its labels. | It may: that undoes a move. | Often only the destination is labelled, so no such group could be staged. |
| A server's zone | It is a need only if some destination is in that zone. | Emptying a zone would block every server. |
| An EVC mode that the importer does not know | The host offers that mode alone. | Taking it for the newest would be a guess about a CPU. |

VMs with the fewest suitable hosts choose first. None of the 200 halls below has a VM blocked for room, though about a third fill
the destination to 98%.

## What went wrong

- Soft rules were first a weighted sum, with 50 for a shared host and 1 for a shared rack. In a rack of 70 hosts, 73 VMs took 70
  hosts. The rack's part is now bounded by the host's.
- Under the wide operator of `bench/faults`, files that left out a running VM made the ledger forget it. Its agent found it 40 ms
  later, as a VM with no rules, and it moved 27 s before its window. The ledger now keeps such a VM (e5a86bb).
- A plan printed in an ASCII locale had question marks in its names, which `--like` would have passed over.

## The check

`bench/rules 92001 92200` on 38583aa simulates 200 halls of 20 to 400 VMs, half of them with faults. Of their VMs 21,313 have
needs, 2,526 are spread by rack and 11,655 have a window. No promise broke. The same seeds had passed once before, and nothing was
tuned on them. A cluster that is not told one kind of rule, on the first 20 seeds:

| variant | halls in which the audit objects |
| --- | ---: |
| `NO_NEEDS` | 20 |
| `NO_RACKS` | 16 |
| `NO_OPENING` | 18 |
| `NO_CLOSING` | 17 |

Soft groups are not audited, since the evidence cannot show that a better packing existed.
