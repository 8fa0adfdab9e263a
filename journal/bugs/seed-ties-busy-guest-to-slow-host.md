# A seed tied a busy guest to a host that was too slow for it

**Found by** a model-run test of forecasts.

[Seeds were planned from other facts](seeds-were-planned-from-other-facts.md) has its cause, fix, test and cost.
