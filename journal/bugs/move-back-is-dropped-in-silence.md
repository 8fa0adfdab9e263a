# A move back was dropped without a word

**Found by** a model-run test of the fixes to the ledger. The first fix for
[move-back-lands-in-emptied-rack](move-back-lands-in-emptied-rack.md), 91810a9, called such a move off if the planner
chose an emptied host. Another rack had room, and nothing told the operator.

**Cause.** The planner did not know the rule by which the log judged its choice.

**Fix.** The rule is now a constraint that both go by, and nothing is called off.

**Test.** `NewFilesTest.aMoveBackWhoseOwnHostIsClosedGoesPastTheRackThatWasEmptiedSince`.

**Cost.** None.
