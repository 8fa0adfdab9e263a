# A group stays split past its limit while a reverted member's disks are copied again

**Open. Found by** `bench/faults --cached`, seed 97000113 of b41f9d86.

Seven members committed together, and the hypervisor of one died as it resumed. The operator resolved it, so it ran at its source again, apart from its group.
The guest may have run on its disk copies, so they were given up. At its destination's 312 MB/s, its 32 GiB of disk took 111 s again, and its 16 GiB of memory 76 s more.
The group was split for 189 s, against a limit of 150. The link was never the limit, and the mates' way back would have needed their disks copied too.

**No fix was tried.** The copies could be kept and compared by hashes, as after a reboot. But they may hold the guest's newest writes, which a comparison would overwrite,
so they would first have to be proved unused.
