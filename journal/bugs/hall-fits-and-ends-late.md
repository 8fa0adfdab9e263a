# A hall that fits ends late

**Found by** `bench/planner exact`, where nights ended up to a third later than forecast, and then by `bench/planner
agreement`, whose small halls have staging, brief windows and chatter.

| seed | cause | now |
| --- | --- | --- |
| 67 | A staged group takes the links from a slow host's moves, which the rehearsal let run on. | rehearsed so: 668 s for a night of 721, from 475 |
| 89 | The forecast had the last moves end together, but a staged group kept the long one from starting. | no such saving beside a staged group |
| 119, exact 81025 | A busy move lost its port. | [fixed in part](move-keeps-losing-its-port.md) |
| exact 81025, 82055, 87070 | The rehearsal spreads a group's members over the night to feed a slow host. The dispatcher runs groups one after another, so one comes last with idle links. | allowed for: they take 28%, 43% and 20% longer |
| 18, 104 | Groups on a thin rack resend a sixth more than predicted. | allowed for |
| `pause-15ms` | Switchovers are given up and the copies lost: 19 times for 30 VMs at 15 ms, 8 at 17 ms, never at 20 ms. Five in a row block a VM. | such a hall does not fit, though its VMs are tried |

**The doubt.** The errors that remain follow the longest unit, not the night: of 482 halls the worst was 0.44 of it, and
older seeds reach 0.66. A hall now fits only with `doubt_s` in hand. That is 2 s, 2% of the night, and 0.75 of the
longest group or 0.55 of the longest lone move, but no more than overlapping saved plus a quarter. The lone share was
0.35 until seeds 1045 and 1199 passed it. These figures are fitted to generated halls, and are no proof. A dispatcher
that follows the rehearsal member by member was not tried.

**Tests.** `AgreementTest`, and `PlanAndNightTest.aPauseLimitThatOnlyLuckKeepsDoesNotFit`.

**Cost.** The deadline must be later: by 2.5% on `kestrel`, and by 168 s on the 420 s of `six-hundred`. Remedies ask for
a little more, and three tests' figures followed.
