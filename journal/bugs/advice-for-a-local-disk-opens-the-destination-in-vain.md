# A shut-off guest's local disk outside a disk folder gets the advice to loosen `libvirt-allowed`, which cannot help

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** A shut-off guest has a local disk outside its agent's disk folder. That is true of every local disk on a host that joined under 7eb84657 with the defaults, and was then upgraded.
`why` blames the destination, and says to add the disk's path to `/etc/waves/libvirt-allowed` there. After that the guest is still blocked, now because the destination "has no" such file, and the advice is to "move it cold", though it is shut off.
It showed in 2 of 2 runs, and once on packaged hosts. With the disk in the disk folder, the guest moves.

**Promise.** `why` gives the command that solves a VM's problem. The manual warns that every other host's agent can use whatever `libvirt-allowed` allows, so the advice leaves a guard open for nothing.

**Cause.** The source does not refuse a shut-off guest whose local disk it cannot copy. It offers the definition, and the destination's `DefinitionCheck` answers with the general text of `Reach`.

**Right.** Refuse at the source, say that the disk is local and outside the disk folders, and name `waves join --disks DIR`. A running guest with such a disk gets only libvirt's "Unsafe migration", which names neither the disk nor that command.

**Test.** `checks/known/run tools/advice-for-a-local-disk-opens-the-destination-in-vain`, which is expected to fail.
