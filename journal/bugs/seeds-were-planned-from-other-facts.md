# Seeds, the night and the verdict were planned from different facts

**Found by** model-run tests of forecasts, of disks and of real guests.

| how it showed | cause | fix | test in `SeedsFollowThePlanTest` |
| --- | --- | --- | --- |
| `seeds-are-sent-to-a-hall-whose-link-is-down`: the night stalled after "Fits" | The seeds' plan took every link as up and idle | It takes its `PlanInput` from the dispatcher | `noSeedGoesToAHall…`, `seedsOutlastAnOutage…` |
| `seeds-part-talkers-between-halls` | It had no sampled traffic | The same | `talkersThatOnlySamplesShow…` |
| `fits-though-no-destination-has-space-for-the-disks` | Only it knew the agents' folders | `DiskFolders` limits all three plans | `aHallDoesNotFitIf…` |
| `seed-ties-busy-guest-to-slow-host` | A seed pinned its VM though the plan blocked it there | `SeedReview` plans again without such seeds | `aSeedLeavesAHostThatIsTooSlow…` |
| A VM with no disks stayed blocked behind the seeds of blocked VMs | Only a VM with disks brought that second plan about | Any block in the night does | `theSeedOfABlockedVm…` |
| `seed-waits-until-its-window-has-closed` | Seeds had no term for windows, and got only what moves left | They rank by their windows, among seeds and among moves | `theSeedOfAVmWithAWindow…` |
| `seed-stays-on-host-that-refuses-its-guest` | The host was shunned for 20 s, and patience began again before its 30 s were up | A host that has failed a guest twice counts as refusing it while an untried one exists | `aSeedLeavesAHostThatRefuses…` |
| `seed-stays-on-host-that-lacks-the-store` | Every failure on a store was the store's | It is the host's, unless the store is full or fails others too | `aSeedLeavesTheOneHost…` |

**Patience.** Following each new plan would throw days of copying away for a short outage. A seed waits as long as its own copy took at a
stream's rate. That is too short for a link, since all seeds behind it would be lost together, so these wait as long as the other links would need for all of them.

**Cost.** While a VM is blocked and seeds exist, up to three plans are made in the background every 10 s, or less often in a large hall.
`plan` and `evacuate` plan once more where seeds exist. Their forecast counts a new seed's copy, but not the wait before it.
