# While `prepare` was in force, pausing a drain deleted its seeds

**Found by** a model-run test of the operator's tools.

**Cause.** A paused drain leaves its VM with no goal, so the preparation's took its place, and the seed was in the wrong hall for that.

**Fix.** Such a seed rests until the drain goes on, ends or is cancelled.

**Test.** `SeedingTest.aPausedDrainKeepsItsSeedThoughAPreparationExpectsTheVmElsewhere`. **Cost.** That VM is not prepared during the pause.
