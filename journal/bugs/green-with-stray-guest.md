# The verdict was green with a stray in the hall

**Found by** a model-run test of the web page. It said "Done" beside an occupied rack.

**Cause.** The verdict read only the counts of VMs, which hold no stray.

**Fix.** `Status.hallDoubts` names strays and silent hosts in the hall, and hosts that the files lack. The page, the
first line of status and a plan's report all take it from there. A plan with nothing to move no longer says that the
hall is empty.

**Test.** `EvacuationReportTest.theVerdictIsNotGoodWhileTheHallMayHoldGuestsThatNothingMoves`.

**Cost.** A hall that has been powered off is amber until its hosts are declared off.
