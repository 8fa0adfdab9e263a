# A program that failed under the last release's command line was never tried again

**Found by** a model-run test of the operator's tools. The schedulers had been upgraded first, as the manual says.

**Cause.** That command reports a failure as a plain pause, which was logged as the operator's. Only the upgrade knew its words.

**Fix.** `DrainPauses.worded` serves both.

**Test.** `EmptiedHostsTest.theLastReleasesReportOfAFailedProgramIsNotTheOperatorsPause`. **Cost.** None.
