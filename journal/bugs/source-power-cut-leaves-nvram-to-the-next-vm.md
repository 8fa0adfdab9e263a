# After a source's power cut, a new VM inherited the NVRAM of the one that had left

**Found by** a model-run test of power cuts under libvirt. The source lost power between the commit and its settling.

**Cause.** Only a note under `/run` said that the file was the source's alone, and its identity had the boot's id in it.

**Fix.** The stored definition bears a copy of the note, as `urn:waves:nvram`. A source that has rebooted takes the note from there before it drops the definition,
if the file is still on its own storage (`NvramFiles.recallDeparture`).

libvirt forgets a transient domain at a reboot, so its copy of the note is synced to `/var/lib/waves-agent`, which the unit makes. An agent that cannot write there logs that, and moves the guest.
A domain that never starts could have borne the mark with no new folder, but every client of libvirt would have listed it.

**Test.** `LibvirtDriverIT.aSourceThatRebootsInALandingLeavesNoVariables`. `aSourceThatRebootsLeavesNoVariablesOfATransientGuest` and the one after it cover the other kind.

**Cost.** One more write of a UEFI guest's definition before its copy, and one after an abort. A transient one costs two syncs before its copy, and one after.
