# Listing a thousand shut-off VMs

**The problem.** A read of the racks waits 2 s for a host's listing, and [each listing examined every definition](bugs/many-shut-off-vms-silence-their-host.md). But a read that calls a rack safe may rest on nothing stale.

**The rule.** `ShutOffListing` remembers each definition with the stamps of all the files that its entry came from: the definition, the saved image, the folders of snapshots and checkpoints, the log, its pools, and its images.
Each listing reads the stamps, and examines the definitions whose stamps differ. It also examines the eight oldest, and eight that are blocked, for what no file shows. A host with up to eight is thus listed as before.

| question | options | chosen, and why |
| --- | --- | --- |
| What shows a change? | libvirt's events; each definition's XML; the files' stamps | Stamps. No event tells of a rebase by hand, and the XML costs a call for each definition. |
| What is a shared image's stamp? | its times; its identity and header | The second. A site that defines every VM everywhere has a thousand definitions whose disks are being written from other hosts. |
| What if a store hangs? | wait; look at each store on its own thread | The second. Its files keep their last stamps, as the disks' servers already did. |
| May a listing only name what it has yet to examine? | yes; no | No. The leader would drop such a VM from its group, and doubt every VM that was left, at each restart of the agent. |
| And the sizes of its disks, which start a program for each image? | wait; list them as unknown | Unknown after 1 s, which the leader already understood. `ShutOffDisks` measures them aside. |

**Measurements.** One host had 1,000 definitions, each with a small qcow2 disk. libvirt, three agents and a scheduler shared three cores of a busy machine, so the figures are rough. Each row adds to the one above.

| change | `waves racks`, with about 0.9 s to start the command | CPU of the agent between reads |
| --- | --- | --- |
| none, at 400 definitions | no answer in 120 s | not measured |
| definitions are remembered, and disks measured aside | 4 to 7 s, and 4 of 10 reads unknown | 90% of a core |
| a survey's needs are remembered, and gathered off the virtual threads' one carrier | 6 to 10 s, on a busier machine | the same |
| `ForeignWriters` reads libvirt's threads once for a listing, and not once for each image | 1.6 to 2.1 s, and 10 of 10 safe | 13% of a core |

**Wrong guesses.** The second step was chosen from a profile of CPU samples, and gained nothing that could be seen. Garbage collection was blamed next, and took only 2.7 s in 35 s.
A profile of allocations then showed 7 GB of reads of `/proc`, for an agent without `CAP_SYS_PTRACE`.

**What still grows with the host.** An agent's first listing examines every definition, which took about 20 s here, and the host counts as silent until then. The stamps cost a few system calls for each definition.
An attempt that sets an image aside, and an arrival, still read every definition of their hosts, since nothing may be deleted or overwritten on a remembered answer.
