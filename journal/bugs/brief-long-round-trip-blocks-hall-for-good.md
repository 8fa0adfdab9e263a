# A brief long round trip blocked a hall for good

**Found by** a model-run test of the links. After 12 s with a round trip of 120 ms, every VM stayed blocked by a figure
that was no longer true.

**Cause.** Only streams measure the round trip. The figure never aged, and it kept every stream off the path.

**Fix.** A figure that is not renewed lapses after 30 s, and each later one after twice as long, up to 5 minutes. Links
with no budget do not count.

**Test.** `LeasesTest.aLongRoundTripLapsesOnceNoStreamMeasuresIt` and `aFarLinkWithNoBudgetDoesNotCount`.

**Cost.** On a path that stays too long, a blocked VM is copied for about 2 s every few minutes. It is never stopped.
