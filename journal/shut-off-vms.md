# Moving shut-off VMs

**The problem.** A hall that loses power loses the definitions and local disks of its shut-off VMs. They were named, and left behind.
The first three sections are from before they moved. [The design that was built](#the-design-that-was-built) follows them.

Three designs were weighed by reading the code.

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

## The design that was built

It is the first design of the first table, which had been rejected twice. Two things changed. A **bar**, which is one more disk at a path that does not exist, keeps an owner
from starting a definition, and so stands in for the stop of a guest. And paused guests had shown that an attempt can move a guest which never runs.
So no step, record of an attempt or commit protocol is new: `Attempt.shut_off` only tells both hosts which kind of copy to handle.

| question | options | chosen, and why |
| --- | --- | --- |
| How is it listed? | among the guests with a flag; in a list of its own | Its own list. A leader of an earlier release would take a flagged guest for a stopped stray. The new leader merges the lists as it reads them, so that every rule about guests covers these too. |
| How does the plan know it? | a second kind of job; a VM with other figures | `Vm.asItMoves` has no cores and no writes, and its stored state as its memory. Only the sums of room had to change, to `roomBytes`. |
| Does it stay in its declared group? | it moves alone; it commits with the group | With the group. Alone, it would need its own rules for cancels, exclusions and the choice of hall, and a start in the wrong hall would split the group for as long as its disks take. The price is that a member which cannot move holds the others until it is left. |
| When is a group's shut-off member barred? | with the others' stop; before it | Before. A bar took 0.2 to 0.9 s in a prototype, and a usual downtime limit is 0.3 s. The member waits up to 10 s for the others to stop. |
| What is a VM that was left? | a row with no goal; no row in service | The second, as before. Every test of an empty host asks whether it has residents. |
| Which host may take it? | any with disk space; one with free memory; one that is large enough | The third. To reserve memory would make a hall seem not to fit, and a host smaller than the VM could never start it. Only the leader applies this, so a plan from files alone does not. |

### Leftovers

A definition says nothing of whether it is the newest. It is taken for its VM if the ledger has that VM on its host, or if nothing else claims the name.

- A name that was seen beside its VM on another host is logged as a leftover. Without that, it would become a VM two minutes after the real one was deleted.
- A row that only a definition vouches for is `unproved`. If a second host defines the name too, neither moves, and both occupy their hosts.
- A running guest always takes the place of a shut-off row, and ends its attempt.
- A live migration stores the definition at its destination. After a crash there it passed for the VM, and vetoed `resolve`. It is now ignored until that attempt has settled.

### Figures

`waves simulate --prepare 12h` on `kestrel-disks` at its full 9,000 VMs, one run each of one build. A fifth of the VMs were drawn at random. Every promise held in both.

| site | evacuation | floor | seeded ahead | disk bytes during it | aborts |
| --- | ---: | ---: | ---: | ---: | ---: |
| all running | 4,767 s | 17,230 s | 441.4 TB in 31,239 s | 2.56 TB | 0 |
| a fifth shut off | 3,822 s | 13,805 s | 438.7 TB in 31,178 s | 1.95 TB | 1 |

The evacuation is 20% shorter, just as there is 20% less memory to move, so the shut-off VMs add no time. With `--shrink 10` it was only 14% shorter, with four aborts, which was not traced.

### What the fault trials found

`bench/faults --cold` broke no rule of the commit. In about 3% of seeds it left a barred definition behind, for one reason in each case that was traced. The log forgets an attempt that waits
only for hosts that were declared off, once files drop either of its hosts. A process dies with its host, but a bar does not. 

| option | result |
| --- | --- |
| have the trials' operator clear those bars by hand | It was on the main branch for some minutes, and was withdrawn: it changed a failing trial, and mended nothing. |
| keep the attempt | It would name a host outside the inventory, which much of the ledger assumes away. |
| have the agent lift any bar that the log does not name | That is a guess. A wiped or restored log names none. |
| **keep the outcome with the host that has yet to carry it out** | `ForgottenAttempts` does. The host's next agent gets it with its welcome, and treats it as any attempt that it has adopted. |

An attempt that is in doubt has no outcome to keep, and to lift either bar would be a guess. So it is not forgotten: files that drop one of its hosts are refused until the operator has resolved it.

Seed 93000090 showed that a group left at once when an owner undefined its shut-off member. Tools undefine a domain only to define it again, so such a VM is now awaited like a guest that reboots.

### Left open

- A VM that is shut off during a live migration's switchover, while its destination's agent is away, is in doubt as before. The simulator is more lenient there than libvirt.
- Shut-off VMs are not spread by the memory that they would need, so their owners can overfill one host by starting them all.

**Tests.** `ColdMovesTest`, `LabIT`, and the random logs of `RandomLogsTest` and `DecidedRowsTest`.
