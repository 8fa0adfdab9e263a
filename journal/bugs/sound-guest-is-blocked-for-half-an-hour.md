# A sound guest was blocked for half an hour

**Found by** `bench/faults`, in four seeds.

| seed | cause | fix | test |
| --- | --- | --- | --- |
| night 5004415 of de4e641b; 1031238 of a5b7a042 | Three unrelated deaths of hypervisors were taken for the guest's own fault. They came in mid-copy, and at or after the switchover | Only failures at the same end and stage count together. Six of any kind still block it | `ImpedimentTrackerTest.failuresAtDifferentStages…` |
| cached 5000847 of de4e641b | Its seed tied a busy guest to a slow host | [Mended with the seeds' plan](seeds-were-planned-from-other-facts.md) | `SeedsFollowThePlanTest.aSeedLeavesAHostThatIsTooSlow…` |
| drains 4000083 of a5b7a042 | Across 43 ms, a guest was stopped with a final copy that left no time to spare. Its full hot set hid most of its writes, so it gained less on the order's way than was hoped, and was 2 ms late, seven times | The final copy leaves half a round trip, but is never shorter than plans count on | `CompressedNightsTest.aGuestWithAFullHotSet…` |

Of 90 scripted moves like the last, 28 lost a switchover. With the gain taken from the last two reports, 18 did, and that was dropped. With the final copy
held to the plans' length, none did.

**Cost.** A broken guest that fails at varying stages is tried up to six times, not three. Three unrelated deaths at one stage still block a sound one.
