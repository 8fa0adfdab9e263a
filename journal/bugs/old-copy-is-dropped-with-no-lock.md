# An old copy was dropped through a job that no lock stood behind

**Found by** reading, for a guest with copied disks and a TPM or a memory device. It was never seen to run twice.

**Cause.** The driver chose the migration job whenever a guest wrote any file, and counted on that file's lock if a daemon should find the job
cancelled and resume the copy. A DIMM has no file, a local TPM state or NVRAM is not the other copy's, and a shareable disk has no lock.
So a UEFI guest on network disks had the same fault, and so had any guest on a volume of an RBD pool.

**Fix.** `SharedFiles` asks which files both copies write. With a locked one among them the job is safe. With none, a plain destroy harms nothing.
With only unlocked ones neither is safe, and the guest is listed for a cold move. An NVRAM that is the only lock must be proved the same file.

| weighed, and not built | why not |
| --- | --- |
| give the pause another reason, since a daemon resumes only a migration's | libvirt sets a reason only as a running guest stops. |
| leave QEMU in a state that refuses `cont`: a dump that never ends | It needs a pipe that outlives the agent. |
| the same by an inactive node that can never be activated | QEMU before 10.0 cannot add one. |

**Tests.** `LibvirtDiskMovesIT.anOldCopyThatNoLockHoldsIsNotDroppedThroughAJob` and `aGuestWhoseOnlySharedFileHasNoLockIsNotMovedLive`.

**On real programs,** a Linux guest with OVMF, swtpm and a copied disk moved between two system daemons, and the source's was killed as the old copy was dropped:
once with a local NVRAM, and once with a shared one, just after the job had begun. A second monitor saw no moment with two copies running, and the next boot read the right value from all three.
