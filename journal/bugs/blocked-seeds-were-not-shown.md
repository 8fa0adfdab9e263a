# The page hid a preparation's blocked seeds, and a plan's advice a disk that fitted nowhere

**Found by** a model-run look at the page in Chromium. With three of four seeds blocked it said "Seeded in 26s" over an empty bar, and a search for "blocked" found no VM.
A plan whose only trouble was a large disk advised "add hosts for 2 GiB and 2 vCPUs".

**Cause.** The bar and the search knew only moves, and no VM is due during a preparation. The forecast leaves blocked seeds out and did not say so. The advice added up only memory and vCPUs.

**Fix.** While no VM is due, the bar counts seeds. The figure reads "The rest seeded in". Each VM's row has its seed's state, and a blocked seed's reason. For that a report carries every seed, and no longer the first 200.
The advice gives the space for local disks, and names the VM with the largest.

**Tests.** `PageOfDrainsIT.aBlockedSeedNeedsAttention` and `PlacementTest.theAdviceNamesADiskThatFitsNowhere`.
