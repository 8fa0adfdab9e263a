# `drain --end evacuation` said "none was due" beside a pending move

**Found by** a model-run test of drains. The move was outside the evacuation's hosts, and rightly went on.

**Cause.** The command used the words of `cancel`.

**Fix.** It says that none of the evacuation's was due, and that other moves go on.

**Test.** `LateOutcomesTest.theEndOfAnEvacuationDoesNotDenyAMoveThatItLeaves`.

**Cost.** None.
