# A power cut soon after a landing wiped a guest's UEFI variables

**Found by** a model-run test that cut the destination's power 10 s after the move was done.

**Seen.** The guest booted with the template's NVRAM.

**Cause.** QEMU writes the NVRAM only as the guest resumes, and does not flush it. Nothing synced the TPM's state either, or the
folders in which libvirt had just made both.

**Fix.** After the resume, and before it reports that, the destination syncs the NVRAM, the TPM's state and any local persistent memory,
with their folders (`BootFiles`). So the source keeps its stopped copy until then. It does so again when it settles the move, in case its agent died in between.
The TPM's folder is read from the options of the swtpm that serves the QEMU, which works under both drivers.

**Cost.** The report of such a landing waits for those syncs. The guest runs meanwhile.

**Tests.** `LibvirtDriverIT.anNvramIsSyncedAtItsLanding`, and `GuestPartsIT` for a bare guest's TPM and qcow2 NVRAM.

A power cut before those syncs is [a bug of its own](lost-guest-is-left-where-its-nvram-never-came.md).
