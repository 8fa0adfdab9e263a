# A pause limit of 15 ms was passed by under a millisecond

**Found by** a simulated hall of 150 such VMs, once shorter TLS records had shifted its timing. One guest passed its limit with no fault. `plan` says that such a hall does not fit.

**Cause.** `StopGate` keeps one and a half times the slowest recent landing, and that figure fades. After 37 s with no switchover it kept 5.3 ms, where the commit and the resume then took 7.4.

| option | outcome |
| --- | --- |
| always keep 1.5 ms for the resume, beside the commit | It never binds. |
| never keep less than one and a half times the quickest landing | No long pause, but the night takes 1,276 s, where 428 are planned. |
| never keep less than the mean landing | No long pause, and 930 s. Ten seeds of 30 VMs take 129 to 306 s, where fifteen had taken 125 to 161. |
| **never keep less than the mean of the last few, with no margin** | No long pause in 8 halls of 30 to 190 VMs. Their nights are up to 30% longer at 15 ms, and the same from 16 ms on. |
| 1.1 or 1.2 times that mean | Nights at 15 ms take up to five or six times as long. |

**Fix.** The row in bold, leaving out landings that a fault has hit. With that mean capped at two commits, a long pause came back.
The forecast's curve was fitted again, on seven halls that its test does not use, where nights at 15, 16 and 17 ms
had taken 1.29, 1.15 and 1.13 times the plan. At 18 ms the plan is 13% long.

**What was left.** A switchover takes 12.5 ms give or take 2.5 in the simulator, so the slowest commit after the latest confirmation could still
pass 15 ms. These are 600 seeds each, of 30 VMs of 1 GiB.

| limit, ms | guests moved | past the limit | longest pause, ms |
| ---: | ---: | ---: | ---: |
| 15 | 17,226 | 1 | 15.0 |
| 16 | 17,593 | 0 | 15.2 |
| 17 | 17,886 | 0 | 16.1 |
| 20 | 18,000 | 0 | 17.0 |

In 5,000 seeds, 146,676 guests with a limit of 16 ms paused for 15.3 at most. Any margin that would close that gap stops the night, as the last option shows. So the least limit is now 16 ms, and a VM with less is blocked, with the reason.
The forecast keeps its curve.

**Test.** `PlanAndNightTest.switchoversThatWillBeGivenUpAreForecast`, which found it.
