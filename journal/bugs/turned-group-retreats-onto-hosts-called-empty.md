# A group that turned back landed on hosts that were called empty

Found by a model-run test of the core. A move back was reversed and stalled. Two members then went to hosts that a drain had out.

**Cause.** They still had the hosts of an earlier crossing as their way back.

**Fix.** The first commit of every crossing closes the old ways back, and not only that of a drain.

**Test.** `MovesBackTest.aGroupThatIsReversedTurnsToItsMateAndNotToTheHostsOfAnEarlierCrossing`.
