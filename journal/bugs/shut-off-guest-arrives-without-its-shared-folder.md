# A shut-off guest arrived without the host's folder that it mounts

**Found by** a model-run test of cases that users of other products had reported. The guest could not start, or was given another folder of that name, and its old rack was called safe.

**Cause.** The destination asked only whether the folder's path was allowed. A live move would notice a missing folder as QEMU starts, but not another one, and a shut-off move starts no QEMU.

**Fix.** Each folder of a `<filesystem>`, in the guest's definitions and in its snapshots, must be the same folder at the destination. The survey and the attempt both ask.

**Cost.** A guest with a local folder stays, even if each host has an equal one. The agent's `&same=` vouches for such a folder.

**Test.** `LibvirtFitIT.aSharedFolderMustBeTheSameFolder`.
