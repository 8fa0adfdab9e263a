# A sound backup from a half-upgraded cluster stopped its scheduler

Found by a model-run test of the operator's tools. Every machine rebooted while one scheduler still ran de4e641b, and again after its upgrade. A backup from in between was refused.

**Cause.** That release stores no cold starts, so the entries that had rightly followed the first one looked left behind by it.

**Fix.** A disk has also gone on from a cold start that compared the generation in which it last took part.

**Test.** `ColdStartsTest.andABackupOfThatDiskAfterAFurtherColdStartUnlessItPassesThat`.

**Cost.** None.
