# After one stall the page kept an old table of VMs for ten times as long

**Found by** a model-run test of the page. A stall of 8 s left a moved VM `staying` for 80 s.

**Cause.** The wait for a body counted as work, and the page spends a tenth of its time at most on the VMs.

**Fix.** The work is the lesser of the last two reads.

**Test.** `PageIT.anAnswerThatWasHeldUpCallsNoRackSafeAndDoesNotPutOffTheVms`.

**Cost.** One more read of every VM when the page opens.
