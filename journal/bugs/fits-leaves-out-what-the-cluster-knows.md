# "Fits" left out what the cluster knew

**Found by** model-run tests of the operator's tools and of the core, on real processes.

| name | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| `plan-counts-a-stale-seed-as-fresh` | A paused seed lacked 3 GiB, and the plan had none of that | `WhatIf` had only the log's word that it was seeded | It gets the leader's `SeedFinding`s, as the night's plan does | `SeedsFollowThePlanTest.aPlanCountsWhatASeed…` |
| `survey-passes-a-hall-whose-seeds-are-blocked` | The only destination's disk failed, and the hall fitted | The same | A seed that fails by its host is planned elsewhere, and any other that fails blocks its VM. `survey` names both | `aHallWhoseSeedFails…`, there |
| `survey-passes-agents-that-cannot-share-a-stream` | A source's agent was too old for every destination's, and the hall fitted | Only admission knew the formats | Such hosts count as refusing each other's guests. `survey` names the older | `TrueFitTest.aGuestIsPlannedOnlyFor…` |
| `plan-ignores-open-drains` | The night fitted in room and rate that an urgent drain had | `WhatIf` kept only the night's goals | Drains are planned too, and left out of the verdict's VMs and waves | `TrueFitTest.aNightIsPlannedInTheRoom…` |
| `fits-though-disks-and-memory-overrun-the-window` | The forecast ended after every window, and the hall fitted | A port's disks and memory were added up only for VMs with no window | For all | `SeedsFollowThePlanTest.windowsMustHold…` |
| `group-of-disk-writers-fits-and-never-moves` | [See there](small-hall-with-disks-ends-past-its-doubt.md) | | | |

**Cost.** A plan's bytes and floor include those of open drains. A drain's copy under way counts in full, and the hosts that a rolling drain has yet to begin do not count.
