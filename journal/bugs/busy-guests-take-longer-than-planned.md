# Guests that need nearly a whole stream took a fifth longer than planned

**Found by** a model-run test of forecasts. Eight guests that write 88% to 98% of a stream were planned at 194 s, and took 235.

**Cause.** The links held 2.8 streams. The rehearsal had the third guest gain on its 0.8 of a stream, where it gains nothing. It then drew
the last moves' ends together, which the night does by parking moves, and never does to a busy one.

**Fix.** For a lone guest that writes over half its top rate, the rehearsal plays the rounds that a delay causes, and leaves the night's end ragged.

**Test.** `TrueFitTest.guestsThatNeedNearlyAWholeStreamGainLittleOnWhatOthersLeave`.

**Cost.** None.
