# A shut-off guest moved while a program had its disk open for writing

**Fixed. Found by** a model-run test of faults that other projects have reported.

**How it showed.** A `virsh vol-upload` paused halfway, the guest moved, and the rest of the upload went into the old image. A loop device on the image lost synced writes in the same way.

**Cause.** The agent looked only for locks, which QEMU's programs take and others do not.

**Fix.** `OpenWriters` finds writers by their descriptors in `/proc`, and loop devices in `/sys`. `ForeignWriters` asks it about the guest's images, devices, NVRAM and TPM state at each listing, and again behind the bar.
A device that is mounted, or has another on top, is found by an exclusive open.

| way to find a writer | result |
| --- | --- |
| a read lease | Not used. It needs `CAP_LEASE`, does not work on NFS, names nobody, and sends the agent a signal if a writer comes. |
| `stat` of every descriptor | Not used, since one file on a hung store would hang every listing. |
| **the descriptors' links and `fdinfo`** | They touch no storage. They need `CAP_SYS_PTRACE`, which the packaged agent has. |

An agent without that capability cannot see libvirt's files either. It can count the daemon's threads named `fd-stream`, of which each upload has one. While there are more than its own, no guest whose image is a libvirt volume moves.

**Cost.** One pass over `/proc` for each listing of a host that has shut-off guests with local files, and two for each attempt.

**Tests.** `OpenWritersTest`, `ImageHoldsIT.aLoopDeviceOnAnImageAndAClaimOnADeviceAreFound` and `LibvirtShutOffIT.aGuestStaysWhileAProgramHasOneOfItsFilesOpenForWriting`.

**What is left.** These writers are not seen: one on another host, one that has mapped the file and closed it, and, without the capability, a program such as `dd`.
