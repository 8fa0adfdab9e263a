# A few hundred shut-off VMs make their host seem not to answer, so a drain that leaves them never ends

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault** (hang) a1 defines 400 shut-off VMs with a small local disk each, and runs one guest. It is drained with `--leave-shut-off`. Expected: the guest moves, and the host is called empty.
Got: the guest moves, and after 120 s the drain still says "a1 has yet to list its guests". Meanwhile libvirtd and the agent use about 170 s of CPU, and `virsh list` answers at once. It showed in 2 of 2 runs. In the second, the leader had still not learnt that the 400 were shut off, and counted them as left to move. The control has 4 such VMs, and passes.
With 100 such VMs, one `waves racks` cost about 6 s of CPU, and 2 of 4 reads called the empty rack unknown. With 200, survey said "The hypervisor does not answer", and an evacuation moved under one VM a second. These figures are from 4 shared cores.

**Promise.** VMs that are left hold up neither their host nor their group. `leave` is built for 1,000 on a host. Shut-off VMs take no memory, so a destination can collect as many.

**Cause** Each listing examines every definition afresh, one after another, even those that are left: `ShutOffMover.guests`, `ShutOffMover.usedBy` with a new connection for each VM, `Guests.withDisks`, and the storage trace.
That takes some 30 ms for each. A read waits 2 s for a listing, and `control.host.Census` reports the hypervisor as silent after 5 s.

**Right** A listing's cost does not grow so: remember what is known of a definition until libvirt or the file's stamp says that it has changed. The evidence for an empty host needs only the names.

**Test.** `checks/known/run stalls/many-shut-off-vms-silence-their-host`, which is expected to fail.
