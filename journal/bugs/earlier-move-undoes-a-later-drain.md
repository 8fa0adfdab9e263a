# An earlier `move` undid a later drain to a further hall

Found by a model-run test of [a fix](move-in-a-drains-crossing-is-acknowledged-and-dropped.md). The drain was ended and given again, and its guest went on from the hall that it named.

**Cause.** The mark that fetches the guest outlived the first drain.

**Fix.** A new drain to such a hall clears it, for a group that has yet to arrive there.

**Test.** `FurtherHallsTest.aLaterDrainTakesItsPlaceAndSaysSo`.

**Cost.** None.
