# A blocked VM's disks were copied to two halls in turn, for ever

**Found by** `bench/faults --mixed`. A night never ended: every 71 s a group's seeds were deleted and begun again in the other target hall, 17 GB each time.

**Cause.** The round trip to either hall was too long for a member's pause limit. Only the path in use is measured, so a plan without the seeds always
found the other hall suitable.

**Fix.** Once a VM's seeds have been given up twice, no plan takes the next away for 5 minutes, and then for four times as long each time.
A host that fails or is closed still loses its seed as before. Remembering the round trips would have mended this case alone, and kept a hall shut after its path was mended.

**Test.** `SeedsFollowThePlanTest.theSeedOfAVmThatNoHallSuitsIsNotSentToAndFroForEver`.

**That fix was not whole.** Each member gives up its seed by itself, so a group's seeds came to lie in both halls, and were now kept there.
The dispatcher judged the group by one hall and sent a member to the other, 2,900 times in an hour (cloud 8400345). A group's other seeds now follow its latest,
and are kept together. `norAreTheSeedsOfItsGroupLeftInTwoHalls` parts them by hand, as eight scripted nights did not.

**Cost.** A third seed that is in another VM's way keeps its room for that long. A failover forgets the count.
