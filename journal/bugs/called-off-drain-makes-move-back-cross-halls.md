# After a drain that was called off, `move --back` crossed halls

Found by a model-run test of recorded histories. A guest that had always lived in hall-b was sent into the emptied hall.

**Cause.** The host that a drain took it from was part of a journey, which the next drain's admission reset.

**Fix.** `DrainedFrom` is kept apart from journeys, and changes only at a landing.

**Test.** `MovesBackTest.aDrainThatWasCalledOffChangesNeitherTheWayBackNorAnEarlierReport`.
