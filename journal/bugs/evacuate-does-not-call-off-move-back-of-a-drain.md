# `evacuate` did not call off the move back of a drain's move

Found by a model-run test of drains. The guest stayed blocked after the night, and so did an urgent drain of its host.

**Cause.** `evacuate` looked only at assignments, and the move back outranked every drain.

**Fix.** It is called off, and the answer says so. A later drain goes ahead of a move back.

**Test.** `MovesBackTest.anEvacuateCallsItOffAndALaterOneOutranksThat` and `MovesBackTest.itWaitsForALaterDrainAndThenGoesOn`.
