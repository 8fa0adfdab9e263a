# A group with a member in the other hall moved before the start

Found by a model-run test of requests and later files. `evacuate --start +8h` moved it at once.

**Cause.** Any group in both halls counted as split, and a split group goes on through a pause or a start time.

**Fix.** Only a group that moves have left split, which is called crossing, goes on. One that was found in both halls
waits for the start, and can be cancelled or excluded.

**Test.** `HeldMovesTest.aGroupThatWasAlwaysInBothHallsWaitsForTheStart`.
`StandingRequestsTest.aGroupThatWasAlwaysInBothHallsCanBeCancelledAndExcluded`.

**Cost.** Such a group [stays split until the start](found-split-group-waits-past-limit.md).
