# A guest ran nowhere once its destination's folder had filled up

**Found by** a model-run test that filled the file system of a libvirt destination's agent in mid-copy.

**Seen.** The move committed, and both copies stayed stopped for as long as the folder was full.

**Cause.** The destination wrote no note between its start and the resume, so it confirmed. The note before the resume then failed, and that
counted as an order that might have been given.

**Fix.** The destination writes its note again before it confirms. If the note before the resume still fails, that is a refusal, since no order follows it.
The source then takes the guest back, and the reason names the folder.

**Cost.** One more small write in the pause.

**Test.** `LibvirtFitIT.aDestinationThatCannotWriteItsNoteLeavesTheGuestToItsSource`.
