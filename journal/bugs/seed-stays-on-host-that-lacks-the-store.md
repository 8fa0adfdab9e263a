# A seed stayed on a host that had lost its mount of the store

**Found by** a model-run test of disks.

[Seeds were planned from other facts](seeds-were-planned-from-other-facts.md) has its cause, fix, test and cost.
