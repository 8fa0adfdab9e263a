# A split group turned to and fro as if it had no disks

**Found by** a model-run reading of the dispatcher, and shown in the simulator but not on real processes. A pair with local disks was split when one destination lost its guest in the commit. Such a group is never staged, so only a fault splits it.

**Cause.** `SplitWays` timed both ways by memory alone, and took a member whose disks were being copied for stalled.

**Fix.** Each way counts its disks. A member is not stalled while its seed has carried anything in the last 10 s. To count only the way back was not enough on paper: the group would still turn once it had waited as long as that takes.

| each member's disk | whole after, with a limit of 100 s | turns | with the fix | turns |
| --- | ---: | ---: | ---: | ---: |
| 20 GiB | 20 s | 0 | 20 s | 0 |
| 105 GiB | 104 s | 2 | 94 s | 0 |
| 130 GiB | 166 s | 4 | 114 s | 0 |

**Tests.** `TurningWithDisksTest`. Its second case guards the turn that is right, and passed before too.

Seeds 1 to 60 of `bench/faults --disks` pass with it. Two runs of 120 seeds, of disks and mixed, were cut off at 150 s on crowded cores and gave no result.

**Cost.** A seed that hangs is taken for stalled 10 s later. A group that has turned back counts its disks whole for the way on, though their seeds may still be there.
