# A hall was said to fit though no destination had space for its disks

**Found by** a model-run test of forecasts.

[Seeds were planned from other facts](seeds-were-planned-from-other-facts.md) has its cause, fix, test and cost.
