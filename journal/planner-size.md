# How small the planner can be

## The problem

The aim was a planner and dispatcher of under 8,000 lines, from 10,250, with half of their 202 constants. After the redesign they had
13,176 lines. With compression, flow samples, placement rules and windows they have 15,145, and 269 named constants. Counted at 5fe1f1e:

| job | lines | of which code | constants |
| --- | ---: | ---: | ---: |
| dispatching: the queue, admission, rates, parking, retries, windows | 3,424 | 2,282 | 56 |
| groups: joint convergence, the timetable, staging | 1,742 | 1,212 | 27 |
| placement and its rules | 1,698 | 1,257 | 26 |
| the plan and its rehearsal | 1,483 | 1,112 | 12 |
| room and chatter, from counters | 1,351 | 916 | 36 |
| the cost model and the allocator | 1,309 | 780 | 32 |
| the order | 1,212 | 896 | 18 |
| learning how guests write and compress | 1,208 | 785 | 40 |
| reasons and advice | 1,046 | 751 | 2 |
| the critical path and quiet spells | 672 | 456 | 20 |

Code leaves out comments, imports and blank lines.

## What was tried

| design | size | what it costs |
| --- | --- | --- |
| one cost model and one allocator, in place of six and two | 2,900 lines more, with parking, cached counters and the chatter guard | nothing; kept |
| switching each rule off, and removing those that gain nothing ([dispatcher](dispatch-rules.md), [planner](planner-rules.md)) | 15 of some 60 rules went | 0.1% of a night; kept |
| switching off the small rules that cover for each other | not counted; seven rules | 0.67% of a night, and 24% more throttling |
| no dispatcher: a fixed number of moves, which is 250 lines | 5,800 lines fewer | `write-heavy` 1.156 for 1.092 at twelve moves, and groups are split |

## What bounds it

These files only make nights shorter or quieter, and each was measured by itself in those two entries:

| file | lines | without it |
| --- | ---: | --- |
| `CriticalPath`, `Backlogs` | 485 | nights 1.5% longer, and 28% on one hall |
| `SlowHosts` | 275 | 0.21% longer, and 27% more throttling |
| `RackBalancer` | 253 | 0.68% longer |
| `QuietSpells` | 187 | 0.33% longer |
| `Repacker` | 123 | halls packed to 98% do not fit |
| `AppHints` | 99 | 23% more chatter |

Without all of them the planner has 13,700 lines, and the nights are longer by far more than the 0.003 that the
reference sites may lose. The rest is what a promise or a feature needs, so pruning cannot reach 8,000.

A rewrite around a simpler way to time a group might save a part of that row's 1,742 lines. It was not built, and even the whole row
would not close the gap.
