# The page counted a rolling drain's moves as VMs

**Found by** a model-run test of the answers. Two VMs on two hosts, of which one moved twice, showed as "VMs moved 3 of 3".

**Cause.** A drain counts switchovers, and the heading took those for VMs.

**Fix.** Where a rolling drain has more moves than VMs, the heading counts its rows. `waves drains`, the API and the metric still count moves, and the last two say so. It costs nothing.

**Test.** `PageOfDrainsIT.aVmThatARollingDrainMovesTwice…`.
