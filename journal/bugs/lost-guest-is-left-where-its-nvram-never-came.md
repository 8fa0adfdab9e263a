# A lost guest was left at a destination that never got its UEFI variables

**Found by** a model-run test that cut both hosts' power between the commit and the resume. The guest booted at its destination with the template's NVRAM.

**Cause.** QEMU writes an arriving flash to its file only at the resume, and [the syncs](power-cut-after-landing-wipes-nvram.md) came after that. That fix had
guessed that such a guest would go back to its source. But a rebooted destination cannot prove that it never ran there.

**Fix.** The destination picks the flash's pages out of the stream, and makes them and the TPM's state last before it confirms (`BootFiles`).

- Without libvirt it writes the NVRAM. It must never write one that the source has too, since the guest may be running there again. Such a file has
  the flash's bytes already or has changed since the copy began, and either keeps the agent from writing.
- Under libvirt the agent may not write the file. It stores the variables, compressed, in the definition's label. An agent that finds such a label on a
  shut-off domain has libvirt write the file, as the template of a domain that cannot start (`NvramFiles`). It does so only if each byte of the
  file is still the old or the arrived one, so no later variable is undone.

| option under libvirt | outcome |
| --- | --- |
| the agent writes the file | Built first, in "Store a guest's NVRAM and TPM state before confirming its arrival". It needs `CAP_DAC_OVERRIDE`, which every upgraded host would lack. |
| QEMU writes it, by `pmemsave` or `qemu-io` | libvirt holds back all monitor commands until Finish, which follows the commit. |
| libvirt writes it at once, from a template | It renames a new file into place, so the arriving QEMU would keep a deleted one. |
| upload it as a volume | libvirt's storage driver need not be installed. |
| a proof of "never resumed" that outlasts a reboot | A restored disk would make it false, and stale memory would run on newer disks. |

The first rerun on real programs found the variable before last. The destination had stopped reading at the end of memory, and so missed a flash that was sent again.

**Cost.** A few syncs in the pause, and either one more definition or a write of about 0.5 MB, by `qemu-img` for a qcow2 NVRAM.

**libvirt's read-only clients could read the variables** until the move was settled. They are now encrypted with a key of the host's (`FlashKey`), which is made before the copy.
Keeping them in a file of the agent's was weighed: that adds two syncs to the pause, and a second thing to clear up for each way in which a move ends.
An agent that cannot write `/var/lib/waves-agent` warns, and stores them in the clear, since a refusal or a lost NVRAM would be worse.

**A boot before the agent.** A guest that was booted by hand before its host's agent had started still found the template. A definition whose label has variables now
has a `Fence`: a firmware file that cannot exist, whose path gives the reason. The agent removes both in one step once the NVRAM is written, at the cost of one more definition after the resume.

| fence | outcome |
| --- | --- |
| a libvirt hook that reads the label | Not built. Root must install it and reload libvirt, and a host without it is silently unguarded. |
| one more disk at a missing path | Not built. libvirt gives it an address and perhaps a controller, which would stay, and every reader of disks would see it. |
| **a `fwcfg` entry at a missing path** | Chosen. It touches no device. A managed save, or an owner that defines the domain again, passes any of the last two. |

An agent that could not read a TPM's state or store an NVRAM only logged that. It now refuses the guest, unless it has `&allow=unsynced-boot-files` (`BootFilesTest`).

**Tests.** `LibvirtDriverIT.aReaderOfALandingGuestsDefinitionLearnsNoVariables`, `GuestPartsIT.anNvramIsWholeAndSyncedBeforeItsDestinationConfirms` and the test after it, and
`LibvirtDriverIT.aGuestThatIsLostAsItLandsFindsItsVariablesUnlessItHasNewerOnes` and `aLostGuestCannotBeBootedUntilItsAgentHasWrittenItsVariables`.
