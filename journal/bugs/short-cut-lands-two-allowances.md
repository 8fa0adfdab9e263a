# A short cut landed two allowances for one rate

**Found by** the seeded search (348440 of b8cc76ee): 28 MB over the tenants' room in a quarter of a second, after a slow destination and a cut of 0.46 s. The budget held.
The seed was lost in a rebase, and 1,740 scripted nights did not repeat it.

**How it was repeated.** The audit looks at fixed quarters of a second, and so sees few such bursts. A probe measured the worst span at any offset, in 100 nights of 20 short cuts each.
One had 93 MB over the room, where tenants must bear 70. The leader's book showed the cause.

**Cause.** The slow destination only made the allowances large. In the cut a rate went from one lane to another, with a fresh allowance, while the cut held the first lane's. Both landed as it ended.
The room made way for such bytes only 0.3 s after their lane's last change, which came again and again. And it granted them the usual burst, which the margins had taken already.

**Fix,** in `LinkAccount`. An allowance is raised only as far as tenants could bear all that is held. The room makes way for whatever is held beyond the need, and counts the usual burst once.

**Tests.** `LinkLimitsTest.ratesThatChangeHandsInAShortCut…` had 150 to 168 MB over the room, and now has 17 to 67. `LinkAccountTest.whatOneLaneHasYetToRelease…`. Three figures of that class
now ask for lower limits, and its fixtures state what the lanes need. The probe's worst fell to 61 MB. It was not run on real processes.

**Cost.** The probe's nights carried 0.2% less. Where tenants limit a link, and its round trip and margin pass about 12 ms, a move may wait one report for part of its allowance.
