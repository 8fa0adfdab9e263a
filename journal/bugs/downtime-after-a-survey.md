# Long downtimes just after a survey of a large fleet

**Symptom.** In `bench/ten-times --region` at 100,000 VMs and 1,800 hosts, the longest downtime during later surveys was 124 to 294 ms in four runs of nine. Release 7eb84657 had 57 ms at most in six.
Two runs also had downtimes of 638 and 653 ms, past the limit of 300 ms, in the phase in which agents come back. That phase begins with the five seconds after the last survey.

**Cause.** A survey keeps guests from stopping until it has committed. Then the leader asks every host to list its guests, and in the same turn it let the waiting guests stop.
Their orders and reports queued behind 1,800 requests and listings. The benchmark's agents share one thread, which adds to that queue; how much was not measured.
The earlier release was probably shielded by accident: its survey delayed a proof, so its log counted as slow. It too had 168 to 203 ms in the following phase, in three runs of six.

**Fix.** After a survey, no guest is stopped while over 64 hosts owe a listing, for one second at most (`ListingWait`). A smaller fleet never waits.

**Figures.** The benchmark has only one or two switchovers among its three surveys. So a copy of it made 18 surveys, 1.2 s apart, and then cut off and healed 512 agents three times.
c71abc74 and the same commit with the fix took turns three times on 32 cores.

| | before | with the fix |
| --- | --- | --- |
| longest downtime in the 1.2 s after a survey, ms | 441, 98, 289 | 66, 36, 39 |
| longest downtime during a survey, ms | 45, 18, 29 | 107, 25, 19 |
| downtimes over 100 ms, in both spans | 9 of 74 | 1 of 89 |
| aborted attempts | 3, 0, 1 | 0, 0, 0 |
| share of the budgets leased meanwhile | 98.9, 98.4, 98.3% | 97.4, 99.2, 98.9% |
| longest downtime while agents come back, ms | 18, 15, 141 | 26, 12, 21 |

The first pair of runs lost about 1.7 cores to the machine's host. Agents that come back also list their guests at once, and the fix does not cover that. It showed once, as the 141 ms.

**Test.** `ListingWaitTest`.
