# A leader whose clock runs fast

## The problem

The leader turns a link's counters into a rate by its own clock. The outside check ran a leader's clock 8% fast, and
a link carried 108% of its room for as long as the drift lasted: the leader divided by too long a time, and saw fewer
tenants than there were. The budget held, since agents pace by their own clocks.

## Options

| option | verdict |
| --- | --- |
| say that the promise assumes a true clock, and widen the check | Done first, and taken back. The leases tolerate 10% between clocks, so the room should too. |
| keep a tenth of the tenants' traffic free at all times | Not built. It would slow every night on which tenants set the room, for a rare fault. |
| time the counters by the switch's own clock | Not built. Not every source of counters has one. |
| **compare the leader's clock with the agents'** | Every report already carries its sender's time. No lease depends on the result, so a wrong one costs only room. |

## What failed

a628404 took the median of the last three spans of 0.2 s. In so short a span 8% is 16 ms, so two reports that were held
up put the estimate back to 1. A link carried 103.5% of its room for one second. a89682c takes the higher of that median
and the median of fifteen: the first sees a change at once, and the second keeps it in sight. The same seed then peaked
at 98%.

A slow clock is not corrected. It sees more tenants than there are, which errs towards less room.
