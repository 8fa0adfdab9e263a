# Seeds parted VMs that talk to each other between halls

**Found by** a model-run test of forecasts.

[Seeds were planned from other facts](seeds-were-planned-from-other-facts.md) has its cause, fix, test and cost.
