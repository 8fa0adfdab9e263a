# A file is known by what QEMU has open

**The problem.** A newer base image was renamed over the one that a running guest's overlay used. QEMU kept the old file, so the guest was unharmed
until it moved: both agents looked the path up, found the same new file, and the destination opened it. The move was reported as a success.
The bare driver did compare QEMU's descriptors, but only where the agent was QEMU's user, and only once the move had begun.

The class is wider than base images. QEMU opens a writable image again by its path whenever it takes its disks, so a replaced or deleted top image
also harms a source that resumes after a failed switchover. A disk that is copied is therefore refused too. Its backing images are not: they are read through QEMU.
Firmware, kernels and memory files travel in the stream, so a package upgrade that replaces OVMF blocks nothing.

## Options

| option | outcome |
| --- | --- |
| Compare the path with `/proc/PID/fd` | Used where it is allowed. Another user's descriptors need `CAP_SYS_PTRACE`, which the libvirt unit now has, but which a host that keeps its old unit lacks. It cannot tell two images of one guest that have swapped names. |
| Compare the sizes that QEMU reports of its open file | Not built. The two base images of the report had the same length and the same blocks. |
| Compare the file's times with QEMU's start | Not built. libvirt changes `ctime` with each owner, and a renamed file keeps its birth time. |
| See whether anybody has locked the file at the path | Used in listings that cannot see descriptors. It misses a base image on which a newer guest has started, unless the agent saw the old file first. |
| Count those locks against the guests that name the path | Not built. A backup tool's lock would hide a stale guest, and the count does not say which guest is stale. |
| **Make the node take a lock of its own** | Used as each move begins. An unused `blkdebug` filter that denies `write-unchanged` makes QEMU lock byte 202 of exactly that node's file, and `/proc/locks` shows the inode. It needs no privilege. |

The last one adds a block node, which makes QEMU wait for the guest's requests. So an idle agent never does it. Reading `/proc/locks` took up to 22 ms.
Just before the stop, the source checks that each path still leads to the file that was proved. A libvirt destination repeats its own check once its QEMU has started.

## What is left

- Without `CAP_SYS_PTRACE`, a block device is not compared, since libvirt gives QEMU device nodes of its own, whose locks say nothing.
- Without it, a file system that keeps its locks from the kernel's table makes its guests wait for that capability or for `&same=`.
- A file that is replaced in the pause itself is not seen.

## Locks on btrfs

`/proc/locks` names a file by the device of its file system, and `stat` on btrfs gives that of the subvolume, so no lock was ever found there. The device now comes from
the table of mounts. The two callers that had only that table now also ask the file itself, with `F_OFD_GETLK`.

**Tests.** `QemuVolumesIT`, `LibvirtFitIT.aBackingFileMustBeTheSameThoughNoDefinitionNamesIt`, `FileLocksIT`.
