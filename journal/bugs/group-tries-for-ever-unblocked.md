# A group that dips or spells keep undoing was neither moved nor blocked

**Found by** random sites with harsh dips and busy spells ([parking](../parking.md)), and by seed 865 of `bench/faults`.

**How it showed.** Of 150 random groups that may not be staged, 47 had not moved after an hour. 46 of those were not
`blocked` at some look in the last half hour, and five at under half of the looks.

**Cause.** Each verdict rested on one cause and one attempt. Spells under 20 s blocked nothing, and every new attempt
began clean. A verdict on the round trip lapsed with its measurement.

**Fix.** A copy that has been parked four times, and has sent four times its memory or taken ten times as long as it
should, is `blocked` until it moves or a command comes (`Struggles`). It goes on trying. `LongPath` keeps the verdict on
a round trip while that is measured again.

A dip that ends in a busy spell counts as a parking too. Without that, a copy that never saw a calm was counted once,
and was first blocked after 25 minutes.

**Result.** Of 300 fresh groups under harsh dips and spells, 145 stay for an hour. From the tenth minute on, each is
blocked at all 200 looks. An earlier draw had six of 46 that read as moving at a few looks during a retry. That draw was
not kept, and this one shows none.

**Tests.** `ParkingTest.aGroupThatBriefSpellsKeepFromEverCatchingUpIsBlocked` and `soIsOneWhoseDipsEndInBusySpells`, and
`PlanAndNightTest.aVmThatALongPathBlocksStaysBlockedWhileThePathIsMeasuredAgain`.

**Cost.** A group can be called blocked and then move after all: 24 of those 300.
