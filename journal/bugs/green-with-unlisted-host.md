# The verdict was green with a host that the files lack

**Found by** a model-run test of the web page. It said "Done" while that host ran a guest in the hall.

**Cause.** The verdict did not look at the agents that no rack counts.

**Fix.** They are among the [doubts about the hall](green-with-stray-guest.md), and `survey` names them as a problem.

**Test.** `EvacuationReportTest.theVerdictIsNotGoodWhileTheHallMayHoldGuestsThatNothingMoves`, and
`PageIT.aRackListsTheVmThatCameBackToItAndNamesKeepTheirSpaces`.

**Cost.** None.
