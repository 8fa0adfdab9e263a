# The checks of a guest's images refused sound guests

**Fixed.** The checks for [replaced images](../open-files.md) and for rewritten headers refused three kinds of guest that 7eb84657 moved. Each was shown
with real libvirt hosts on both releases.

| guest | cause | fix |
| --- | --- | --- |
| Its QEMU runs in a container with its own process namespace | QEMU reports its thread's id in that namespace. On the host, the id belonged to another program, which did not have the image open, so the image counted as replaced. | A process's files count only if it is a QEMU whose own id is the reported one. Otherwise the table of locks decides, as it does without `CAP_SYS_PTRACE`. |
| Its image names a backing file as `json:{…}` | Every name with a protocol was taken for a network image, and the guest had none open. | Options that can open exactly one local file stand for that file. Any others are treated as before. |
| Its raw backing file begins like a qcow2 image | The chain was followed without regard to formats, into a file that libvirt would never open. | The chain ends at a file that the header above it calls raw. |

A host that runs QEMUs both in and outside containers can still take one's thread for another's. That refuses a guest, and harms none.

**Is `CAP_SYS_PTRACE` needed?** Not to protect files on storage that shows its locks: without it, a replaced base that newer guests had open, and two images
with swapped names, were both refused as their moves began. It is needed for block devices, for storage that hides its locks, and to find such a base in a survey.
The agent's access to libvirt already amounts to root, so the unit keeps it.

**Tests.** `DescriptorsTest`, `DomainDisksTest.optionsStandForAFile…`, `LibvirtFitIT.aBackingFileMayBeNamedByOptions` and `theDataOfARawBackingFile…`.
