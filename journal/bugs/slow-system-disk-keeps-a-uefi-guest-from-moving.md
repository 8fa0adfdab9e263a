# Four regressions in the fixes for NVRAM, TPMs and links

**Found by** a model-run test of those fixes, before any release had them.

| seen | cause | fix | test |
| --- | --- | --- | --- |
| A UEFI guest with a TPM never moved to a host whose disk takes 30 ms to flush. | Its state was stored in the pause by one sync after another. | Under libvirt the flash is stored as the first pass brings it, and again only if it changes. The syncs of the pause run side by side. | `LibvirtDriverIT.aGuestThatIsLostAsItLands...` |
| A guest with an external swtpm failed each attempt. | Its socket was taken for its state. | The state is found by that socket. | only on real programs |
| A link into a folder that the agent may not write blocked its guest. | Its target could not be set aside. | The target then stays. | `ShelfTest` |
| A guest with a memory file could not leave an agent that still names that in a field. | The field was refused. | Both forms are read. | `QemuDescriptionTest` |

An earlier test had also seen a guest land with a dead TPM, whose swtpm had died after taking the state. That resume is now refused, so the guest goes back:
`GuestPartsIT.aGuestIsConfirmedOnlyIfSwtpmHasStoredItsState`.

**Left of the first.** A TPM's state arrives only in the pause, so one commit of the journal stays there, though it now overlaps the source's handover. One run each, with a limit of 300 ms:

| guest | flush | pauses, ms | outcome |
| --- | --- | --- | --- |
| NVRAM and TPM | none | 158, 147 | moved |
| NVRAM | 30 ms | 191, 216 | moved |
| NVRAM and TPM | 30 ms | 233 to 275, five times | did not move |

The sync is kept, since without it a power cut just after the commit leaves a blank TPM. Such a guest needs a longer limit, and its destination's agent logs why.

**Cost.** A flash that changes during the copy is stored again. Storing it early brought in [another bug](destination-with-its-own-definition-keeps-no-flash.md). A link's target that stays keeps its space.
