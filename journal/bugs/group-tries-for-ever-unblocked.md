# A group that dips or spells keep undoing was neither moved nor blocked

**Found by** random sites with harsh dips and busy spells ([parking](../parking.md)), and by seed 865 of `bench/faults`.

**How it showed.** Of 150 random groups that may not be staged, 47 had not moved after an hour. 46 of those were not
`blocked` at some look in the last half hour, and five at under half of the looks.

**Cause.** Each verdict rested on one cause and one attempt. Spells under 20 s blocked nothing, and every new attempt
began clean. A verdict on the round trip lapsed with its measurement.

**Fix.** A copy that has been parked four times, and has sent four times its memory or taken ten times as long as it
should, is `blocked` until it moves or a command comes (`Struggles`). It goes on trying. `LongPath` keeps the verdict on
a round trip while that is measured again.

**Left.** Of the 46 groups that now stay, 39 are blocked at all 60 looks. Six read as moving or waiting at up to four
looks, during a retry. One was first blocked after 31 minutes, and at under half of the looks; it was not traced, and
has no test.

**Tests.** `ParkingTest.aGroupThatBriefSpellsKeepFromEverCatchingUpIsBlocked` and
`PlanAndNightTest.aVmThatALongPathBlocksStaysBlockedWhileThePathIsMeasuredAgain`.

**Cost.** A group can be called blocked and then move after all.
