# A guest whose destination refused to run it stayed stopped for good

Found by a model-run test on real QEMU. The destination had the storage read-only. Its agent repeated `cont` without
end, status gave no cause, and no command freed the guest.

**Cause.** A clear refusal was treated like a lost answer.

**Fix.** Drivers tell the two apart. On a refusal the destination drops its copy and gives the guest back, with the
cause. That counts against the host, which used to be cleared by the commit and is now cleared by the landing. If an
earlier order may have run the guest, it is in doubt instead. A source that is refused shows the cause in status.

**Test.** `DoubtTest.aDestinationThatRefusesTheResumeGivesTheGuestBackAndIsAvoided`,
`aSourceThatRefusesTheResumeIsShownWithItsCauseUntilItIsMended`, and two cases of `HostAgentTest`.

**Cost.** The guest's pause takes in a second commit and the end of the refused copy, up to three times before the host
is closed. Reports have two more fields.
