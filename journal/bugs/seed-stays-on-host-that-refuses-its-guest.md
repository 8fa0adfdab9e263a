# A guest whose seed's host refused it never tried another

**Found by** a model-run test of real guests.

[Seeds were planned from other facts](seeds-were-planned-from-other-facts.md) has its cause, fix, test and cost.
