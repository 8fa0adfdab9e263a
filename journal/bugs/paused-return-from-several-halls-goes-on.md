# A paused return from several halls went on

Found by a model-run test of the fixes for safe racks. Its VMs moved in spite of `drain --pause evacuation`.

**Cause.** That pause held only moves out of the hall, and this return does not swap the halls.

**Fix.** It holds the VMs of a return whichever way they go.

**Test.** `NextEvacuationTest.itsPauseHoldsAReturnFromSeveralHalls`.
