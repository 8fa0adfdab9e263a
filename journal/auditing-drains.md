# Rehearsing and auditing drains

## The problem

The simulator, the lab and the audit knew one cut between two halls. `Chatter` kept a set of VMs that were behind, a lane had one
wire, and "asked to move" meant "in the hall". Any move of a drain would have been judged unasked, or not judged: a VM that the
evacuation had once asked for could move between destination hosts for ever, and the audit passed it. Room was judged in one
direction only, even on a way back.

## Paths

| question | options | choice |
| --- | --- | --- |
| A path in the lab | One relay for each path, which tells its links what it carried; or a chain of the links' own relays | The chain. A link then shapes and records only bytes that really cross it. It costs a copy for each further link |
| Moves within a hall in the lab | Agents dial each other; one more link process; a relay in the launcher | The launcher's. With none, cuts miss those moves and nothing shows whether they were compressed. A process costs every lab a JVM |
| The floor | One linear program over paths, halls and every change of a link; or, for each set of targets, the time to carry what the others cannot hold | The second, with a small program for each rate. It is exact for one target, and a lower bound otherwise, so it never flatters a ratio |
| Ports and uplinks | Record each change of each flow, five times the evidence; or each port's highest rate | The highest rate. The lab has no such witness |

## Drains

The audit knows a drain only by its clients' requests and reads. It does not predict which host a rolling drain takes next, since
the manual does not say. So it counts hosts that are out twice: as the reads show them, and by the switchovers that nothing else
can have asked for. A product that moved guests off two hosts and showed one would fail the second.

Each seed of `bench/faults` has a second trial rather than more draws in its first. More draws would have shifted every old seed,
and thinned the old commands.

## Three checks that were missing

- A staged group that set out too late passed `windows`. Deciding that by hindsight needs the best schedule both ways. The
  evidence shows more simply whether anything unforeseen happened during the split. If nothing did, the group must keep its window.
- Nothing checked that a stopped VM keeps its memory, its distance and its group, nor that a move leaves memory uncommitted.
  `Places` does. New files end what it knows of a place, since the seeds' files lie on purpose.
- Room is judged in both directions.

## What the seeds found

About 3,500 seeds ran over several builds. Each of these has a scripted test.

| seed | fault of the product |
| --- | --- |
| 5037 | A split group could not turn back to hosts that a drain had out. The ledger allowed it, and the plan did not |
| 6196 | A return from several halls took a VM that only a drain had moved, into a rack that was called safe |
| 6841 | Files added a host to a rack that was safe only since a drain had the rest out, and a VM that was asked back went there |
| 2419 | A split group's move within a hall went on in a pause |
| 2434 | A cancel outlived its drain's resume, for a VM that reached the drain's hosts later |
| 842 | Files put a committed VM in a cancelled group, and a revert then left it unasked |
| 990 | A whole hall's drain that named that hall as a target kept its groups. The first fix dropped the hall even if it was the only target, and so sent guests elsewhere (5455) |

More failures were the new checks' own. Most took a rule of the evacuation for a rule of every move: that a mate's window binds, that no
move outlasts a change of halls, that a return swaps them. One limit stays: a group with a member in one target can only join it there.
