# Between surges a group neither gained ground nor was blocked

**Found by** a model-run test of clients' records. It stayed `MOVING` for 20 minutes.

**Cause.** Its mean rate was measured only once half of what was left had been sent with no gain, which takes the longer
the larger it is.

**Fix.** Four dips over at least 45 s with no gain of a tenth measure it too. The cost model then says whether it
converges on that.

**Test.** `HeadwayTest.aFewDipsWithLittleGainShowTheMeanRateHoweverMuchIsLeft`.

**Cost.** A large group may be throttled, staged or shown as blocked after a minute of surges that would soon have
ended.
