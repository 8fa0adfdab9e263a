# An old definition that ran while nobody watched still passed for a leftover

**Found by** a review of [the rule for leftovers](../leftover-definitions.md), which listed it as an assumption.

**How it showed.** A leftover with its own disk was started and shut off while no leader was up, or in a silence of its host of under 5 s. Its rack was called safe, with the VM's newest data in it.

**Cause.** Only a gap that a leader had noticed and logged put a leftover in doubt.

**Fix.** A definition with data of its own stays a leftover only while its [use mark](../use-marks.md) is the logged one, or its VM runs elsewhere. One whose mark shows a new start is treated as if it had been seen to run.

**Cost.** Under an older agent, such a definition is a leftover only while its VM runs. In return, a restart of a present agent no longer puts any leftover in doubt.

**Tests.** `StayingDefinitionsTest.aLeftoverOutlastsAGap…` and `aLeftoverThatRanUnseen…`, for four kinds of gap each, and `NewestDataTest.thatHoldsForRunsThatNobodyWatched`.
