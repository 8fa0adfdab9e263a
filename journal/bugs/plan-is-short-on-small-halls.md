# The plan was short on two small halls

**Found by** a model-run comparison of `plan` with `simulate`.

## A pause limit of 15 ms

Thirty VMs were planned at 55 s, and took 140 s. The plan said that switchovers would often be given up, and counted none of that.

A switchover in the simulator takes 12.5 ms give or take 2.5, so at such limits each is a matter of luck, and one that is given up costs
its whole copy. At 15 ms a fifth of the links' time also goes to guests that wait for a quick commit. Each row is 24 seeds.

| limit | switchovers given up | the night: least, median, most | the first plan |
| --- | ---: | --- | ---: |
| 15 ms | 39% | 123, 138, 161 s | 140 s |
| 16 ms | 40% | 87, 107, 126 s | 100 s |
| 17 ms | 26% | 66, 87, 104 s | 78 s |
| 18 ms | 7% | 56, 63, 89 s | 66 s |
| 19 ms | 5% | 56, 60, 66 s | 58 s |
| 20 ms | 3% | 56, 59, 64 s | 55 s |

**Fix.** `PauseBudget.expectedTries` is a curve fitted to those medians, and the last moves get time for their retries. So it holds for the simulator's
delays, and is only a guide for real hosts. No forecast can be within 5% of each single night, since they differ by more from each other. The fit was a tenth short at 16 and 17 ms, so its power is now 1.25. The range covers them: it has half as many retries at one end, and half
as many again at the other. At first the bytes counted the wait for the log as if it were copying: 2.26 times the memory at 15 ms, where 15 seeds sent 1.41 to 1.86. They now count at most 40% of switchovers as given up, which makes 1.7. Such a hall still does
not fit. Blocking every limit under 20 ms would have made plan and night agree, by leaving VMs that can move.

## One group, alone at the end

Ten members on 2.8 streams were planned at 25.4 s, and took 26.9 s. The plan took the last moves to end together, as the dispatcher makes lone moves do.
A group's members follow its timetable instead, and the last of them copies alone. The table is for that hall, and 60 drawn ones of a single group.

| the plan saves | that hall | mean error | halls off by over 5% |
| --- | ---: | ---: | ---: |
| all of the idle time | -5.6% | -7.8% | 29 |
| none | +5.8% | +2.3% | 21 |
| none below the group's timetable | +5.5% | +5.2% | 33 |
| half | +0.1% | -2.7% | 13 |
| **about a third** | +2.4% | -0.7% | 7 |

Saving none wherever any group ends late, though lone moves run beside it, took 149 mixed halls from 5 that were off by over 5% to 16.

**Test.** `PlanAndNightTest.switchoversThatWillBeGivenUpAreForecast` and `aGroupThatEndsTheNightAloneIsForecastWithItsRaggedEnd`.
