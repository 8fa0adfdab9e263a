# An idle agent froze a guest whose Ceph had stalled

**Seen.** With Ceph paused for 40 s and no move asked for, the guest's CPU stood still for 36 s. With no agent it stood for 21 ms.

**Cause.** To describe an RBD image, QEMU reads its first bytes while it holds its global lock. Three routine steps made it do so: libvirt's dry run of a
migration in every listing, the list of movable disks, and under bare QEMU the comparison of disks every 2 s. The agent probed only files first.

**Fix.** `ImageDescriptions` keeps QEMU's answers for as long as the block graph stands, which QEMU can tell without touching storage. A dry run
that passed stands until the definition, the graph, the snapshots or QEMU's own migration blockers change. When QEMU must be asked after all, and before each
move or seed, the agent first reads the image's first object with `rbd export`. If that takes over 3 s, the guest is blocked with the image's name, and QEMU is left alone.
In the same trial the guest's CPU now stands for at most 23 ms.

| considered | why not |
| --- | --- |
| Probe before every listing | It starts a program for each disk every 20 s, and a stall that begins between the probe and QEMU's read still freezes the guest |
| Have QEMU read asynchronously, by `qemu-io aio_read` | A read that hangs would then hold up the guest's next stop or reset |
| Never run libvirt's dry run on such a guest | `survey` would miss libvirt's refusals |

**Still open.** See [the same fault for files](agent-freezes-guest-whose-idle-cd-is-on-a-hung-store.md). A guest with both an RBD disk and a disk that moves is
described again, behind the probe, every ten minutes. The first description is unguarded where no probe exists: under bare QEMU, which names its images in
no other way, on Gluster or libnfs, and where `rbd` or the key is missing.

**Tests.** `CephIT`.
