# A truthful `resolve --host-off` resumed old memory

Found by a model-run check of the record of a night. A destination ran its guest for 4 s, unheard, and lost power. The
command that status offered then started the source's copy, over disks that had moved on.

**Cause.** `HostEntries.powerOff` reverted every commit to that host, and so took "not heard to have run" for "did not
run".

**Fix.** The commit stands, and the VM is in doubt until `resolve VM`, or until its source's copy is ended. See [copies
and their owners](../own-copies.md).

**Test.** `DoubtTest.aDestinationThatIsOffLeavesItsGuestInDoubtUntilAWordOnThatGuest`, and the model's variant
`REVERT_WHEN_OFF`. The seeded faults used to skip this very power cut, and now aim at it.

**Cost.** One more command before such a guest runs again. It needs log format 3.
