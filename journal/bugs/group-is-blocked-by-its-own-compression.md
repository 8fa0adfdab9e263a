# A group was blocked since its cores only just kept up

**Found by** `bench/faults`, cached 8000271 of abb7adee. Three guests of one host failed to converge six times, and were blocked.
They used a tenth of the links' room, and each would have converged raw.

**Cause.** Their four cores compressed about as much as they wrote to memory and disk. The model found that just enough. What was left to send
kept shrinking, towards 82 MB where 68 would have let them stop, so they were never found to have stalled. Each retry went the same way.

**Fix.** A group that has sent its memory six times, and has a compressed member that is not ready, goes on raw if that needs no throttle.
A margin in the model was not chosen: it would send every group near that edge raw, and a guest's unstated writes could still pass it.

**Test.** `CompressedNightsTest.aGroupWhoseCoresOnlyJustKeepUpGoesOnRaw`. The band is narrow: of 99 write rates from 296 to 345 MB/s,
three failed without the fix, and none with it. A first sweep in steps of 5 MB/s missed it.

**Cost.** Such a group's last rounds take more of the links.
