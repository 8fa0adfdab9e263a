# A seed waited until its VM's window had closed

**Found by** a model-run test of forecasts.

[Seeds were planned from other facts](seeds-were-planned-from-other-facts.md) has its cause, fix, test and cost.
