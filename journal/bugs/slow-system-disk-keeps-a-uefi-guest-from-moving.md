# Four regressions in the fixes for NVRAM, TPMs and links

**Found by** a model-run test of those fixes, before any release had them.

| seen | cause | fix | test |
| --- | --- | --- | --- |
| A UEFI guest with a TPM never moved to a host whose disk takes 30 ms to flush. | Its state was stored in the pause by one sync after another. | Under libvirt the flash is stored as the first pass brings it, and again only if it changes. The syncs of the pause run side by side. | `LibvirtDriverIT.aGuestThatIsLostAsItLands...` |
| A guest with an external swtpm failed each attempt. | Its socket was taken for its state. | The state is found by that socket. | only on real programs |
| A link into a folder that the agent may not write blocked its guest. | Its target could not be set aside. | The target then stays. | `ShelfTest` |
| A guest with a memory file could not leave an agent that still names that in a field. | The field was refused. | Both forms are read. | `DescriptionTest` |

An earlier test had also seen a guest land with a dead TPM, whose swtpm had died after taking the state. That resume is now refused, so the guest goes back:
`GuestPartsIT.aGuestIsConfirmedOnlyIfSwtpmHasStoredItsState`.
