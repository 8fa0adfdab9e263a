# Shut-off VMs do not move yet

**The problem.** A hall that loses power loses the definitions and local disks of its shut-off VMs. They are named, and left behind.
Three designs were weighed by reading the code. None was built.

| design | what it reuses | what stands in its way |
| --- | --- | --- |
| The driver lists a shut-off domain as a guest with no memory | the whole attempt | A leftover definition would pass for a second copy, and a rebooting guest would never be gone. Only QEMU's stream carries an NVRAM or a TPM's state, which the agent cannot write. |
| The leader has the source start it paused. It moves so, and is destroyed once it has landed | the attempt, the seeds, every check of a destination, NVRAM and TPM | QEMU holds no copy of a stopped guest, and each of the driver's resumes must learn to refuse. The tenant's `virsh start` fails for as long as it is seeded. It takes memory at both ends. |
| A transfer of its own, with the definition handed over at its end | the seeds | It needs a second commit protocol, and its model. |

The second is the most promising. Any of them also changes when a rack is safe and whether a hall fits, so the ledger, the plan and the audit
must know such VMs first. Without that, a rack could be called safe and then be woken.

## A second reading

The code was read again, against two firm needs: such a VM is never started, and its owner may start it at any step. **Nothing was built**,
and nothing below has been tried or modelled.

Those needs rule the second design out. The first would show a shut-off VM as present to every rule about groups, reboots and leftover
definitions. That leaves the third, which reuses less of the seeds than the table says:

| part | what it assumes today | what a shut-off VM needs |
| --- | --- | --- |
| `DiskSender`, `Drive`, `Exports` | A running QEMU gives the formats, the obstacles, the bytes and the writes. The agent may be unable to read an image. | Another reader, such as `qemu-storage-daemon` with the definition's formats, and leave to read the images. |
| a checkpoint | It is the name of a bitmap in that QEMU. | No bitmap sees a boot between two passes, so only a check by hashes proves a copy. |
| `Listing.shut_off` | It holds names alone. | Each VM's UUID, disks and needs. |
| `DiskRules`, `SeedPlacer` | The VM has a row in the ledger, and a goal. | Both, even if no file names it and it has never run. |
| `Reception` | It checks a destination against the live domain, and starts a QEMU there. | The same checks from the stored definition alone. |
| `Definitions` | Both hosts store the definition during an attempt, and a QEMU on each keeps `virsh start` out. | Nothing keeps it out, so the source must undefine before the destination defines. |

The order that seems safe:

1. Seed, with a reader that takes no lock, so that the owner's start succeeds.
2. The source syncs the definition and its autostart to its own folder, and undefines the domain. If the domain is active then, it
   defines it again and gives up.
3. The copy is checked by hashes, and flushed. The destination syncs the definition to its own folder.
4. The log commits. The destination defines the domain, and the source sets its images aside. After an abort the source defines it again.

From step 2 to step 4 no host can start the VM, for as long as its disks take to read, or a failed node stays down. An NVRAM, a TPM's state,
snapshots and a saved image would each have to be copied or refused.

## Until they move, they occupy their host

Naming them was not enough: a rack was safe, and `--when-empty` ran, with VMs in it that could not be started afterwards. Each now keeps its host occupied until the operator leaves it there.

| question | options | chosen, and why |
| --- | --- | --- |
| What does `leave --host` cover? | the host; the VMs that are shut off there now | The VMs. One that a tenant shuts down later is a new loss, which nobody has weighed. |
| How long does it last? | for good; until the VM starts; until its drain gives the host back | The second, and the third too if only a drain has the host. Leaving a VM for a reboot must not cover the hall's closing a year later. |
| Does a drain's `--leave-shut-off` make an evacuated rack safe? | yes; no | No, for the same reason. |
| Where is the rule? | in `PowerOff`; among the leader's witnesses | The witnesses, which see the listing made for that read, and can weigh each drain's option. |

Only names are listed, so a shut-off VM is still taken for a leftover if another VM of its name runs elsewhere. `leave` covers the first 1,000 of a host.

**Tests.** `ShutOffVmsTest`.
