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

**A regression.** A model-run test then found that a drain which shared nothing with the night made it not fit. The one plan's doubt and figures were the drain's, and each seed waited for
all seeds on any link. `BesideDrains` now takes the figures from a plan of the night alone, and only the blocked VMs and the delay from one with the drains that meet it. Seeds wait only for those
on their drain's links (`TrueFitTest.aLongDrainOnALinkOfItsOwn…`). The same test found that a drain whose link was shut had been left out, though it keeps its room
(`night-fits-in-room-that-a-parked-drain-holds`). It now counts for room, and not for time. So does one that will be over before a
later start (`open-drain-refuses-a-night-that-starts-hours-later`).

**Cost.** A second plan where a drain meets the night. A more urgent drain's seed that can take over a tenth of a shared port is taken to go wholly first, which may be too long. A drain's copy under way counts in full, and the hosts that a rolling drain has yet to begin do not count.
