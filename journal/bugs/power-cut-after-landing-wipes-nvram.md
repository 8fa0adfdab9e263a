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

## Before the confirmation

That left a power cut between the commit and those syncs. A rebooted destination cannot prove that the guest never ran, so the guest is then
its own, with the template for an NVRAM. The first fix had guessed that it would go back to its source.

**Fix.** The destination picks the flash's pages out of the stream, writes them to a local NVRAM, and syncs that and the TPM's state before it
confirms. The folders are synced before the copy. It must never write a file that the source has too, since the guest may be running there again. Such a
file either has the flash's bytes already or has changed since the copy began, and either keeps the agent from writing. So does a QEMU's lock.

| option | outcome |
| --- | --- |
| have QEMU write it, by `pmemsave` or `qemu-io` | libvirt holds back all monitor commands until Finish, which comes after the commit. A flash in mid-command also reads as its status. |
| give libvirt the guest's NVRAM as the template | It uses one only for a missing file, and before the copy. |
| upload it as a volume | It needs libvirt's storage driver, and a pool on that folder. |
| **the agent writes it** | Built. It is the same for all drivers. |

**Cost.** A write of about 0.5 MB and a few syncs in the pause, and a run of `qemu-img` for a qcow2 NVRAM. The packaged libvirt agent gets
`CAP_DAC_OVERRIDE`. Its access to libvirt was already worth root's. An agent without it logs that, and is as before.

**Tests.** `GuestPartsIT.anNvramIsWholeAndSyncedBeforeItsDestinationConfirms` and the test after it, and
`LibvirtDriverIT.aLocalNvramIsStoredBeforeTheConfirmationAndLeftToNoNamesake`.
