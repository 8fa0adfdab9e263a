# A report counted disks' writes as memory

Fixed. `report-costs` failed for 11 VMs in `checks/promises --scenario disks`, seed 2. One had a `sent_gib` of 1.6, and its hypervisor had given out 1.06.

A move carries its disks' latest writes, and its progress counts both, as convergence needs. The attempt's cost took that sum for the memory sent.
It now leaves the disks' bytes out, and `SeedingTest` checks that. `wire_gib` is measured on the stream as a whole, so it still has them, and the manual now says so.
