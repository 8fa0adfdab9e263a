# `waves vms` lists a shut-off VM of 8 GiB and 4 vCPUs as 0 GiB and 0 vCPUs

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** The list, and `/v1/fleet/vms`, give such a VM 1 MiB of memory and no vCPUs. A saved VM has its memory, but no vCPUs. `survey --write-site` has the true size. It showed in 2 of 2 runs. A running VM is listed rightly.

**Promise.** `waves vms` "lists each VM with its host, state and size". Only a host's load leaves out shut-off VMs.

**Cause.** `FleetLists.row` reads `VmState.vm()`, which is the VM "as it moves" (`Powers.inForce`), and not its row.

**Right.** List the size with which the VM would start. `/v1/vm` gives the same figures, and `Targets.objection` checks a target's cores against them.

**Test.** `checks/known/run answers/vms-gives-a-shut-off-guest-no-size`, which is expected to fail.
