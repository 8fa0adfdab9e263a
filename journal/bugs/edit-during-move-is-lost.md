# A definition that was edited during a move was accepted, and then lost

**Found by** a model-run test of the libvirt driver. `virsh define` and `virsh autostart --disable` both succeeded in
mid-copy, and neither arrived.

**Cause.** The definition was read once, as the copy began, and libvirt's define takes no job. Autostart was already off, so
turning it off changed nothing.

**Fix.** The definition is read again after the final copy, and the destination stores it anew if it differs. Autostart
stays as it is until then, so libvirt holds a change back until the job ends, or refuses it. An edit after the stop cannot
travel, so the source keeps that definition, without autostart, and logs it.

**Test.** `LibvirtDriverIT.anEditDuringTheCopyTravelsAndOneAfterTheStopIsKept`.

**Cost.** The pause has the reading in it, and two synced writes for a guest with autostart: see [the
design](../libvirt-custody.md). Agents of the last release cannot exchange libvirt guests with these.
