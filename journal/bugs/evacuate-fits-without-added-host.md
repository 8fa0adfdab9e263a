# `evacuate` planned without a host that its files put in a rack to empty

**Found by** a model-run test of the fixes to the ledger. It said "Fits", and that a VM was not due to leave, while the
same command asked for that VM.

**Cause.** [The log followed racks](rack-evacuation-misses-later-host.md), and the preview did not.

**Fix.** The preview is told what is being emptied.

**Test.** `NewFilesTest.aHostThatTheFilesPutInARackToEmptyIsPlannedFor`.

**Cost.** Two more lists in `/v1/measurements`.
