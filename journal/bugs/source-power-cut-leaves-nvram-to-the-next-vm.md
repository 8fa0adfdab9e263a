# After a source's power cut, a new VM inherited the NVRAM of the one that had left

**Found by** a model-run test of power cuts under libvirt. The source lost power between the commit and its settling.

**Cause.** Only a note under `/run` said that the file was the source's alone, and its identity had the boot's id in it.

**Fix.** The stored definition bears a copy of the note, as `urn:waves:nvram`. A source that has rebooted takes the note from there before it drops the definition,
if the file is still on its own storage (`NvramFiles.recallDeparture`).

**Still open** for a transient guest. The same fix fails its test there: libvirt forgets such a domain at a reboot, and the agent has no folder for state that outlasts one.
To give it one was not tried.

**Test.** `LibvirtDriverIT.aSourceThatRebootsInALandingLeavesNoVariables`. `aSourceThatRebootsLeavesNoVariablesOfATransientGuest` is expected to fail.

**Cost.** One more write of a UEFI guest's definition before its copy, and one after an abort.
