# A group that a drain had split went on after its move back

Found by a model-run test of drains. The other members crossed, and the first was then copied for ever.

**Cause.** A split group ignored the request, and only members that had crossed got one.

**Fix.** The command turns the split round, and every landing hands the request to the members that need it. While the drain would
take the group again, it is refused.

**Test.** `MovesBackTest.itTurnsAGroupThatADrainHasSplit`.
