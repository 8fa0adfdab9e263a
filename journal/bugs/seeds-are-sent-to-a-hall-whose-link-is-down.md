# Seeds were sent to a hall whose link was down

**Found by** a model-run test of forecasts.

[Seeds were planned from other facts](seeds-were-planned-from-other-facts.md) has its cause, fix, test and cost.
