# A drain left a group with a window split for good

Found by a model-run test of drains. Once no member was on the drained host, the group could neither go on nor turn back.

**Cause.** Its `not_before` then counted from an evacuation that nobody had asked for.

**Fix.** The window of a group that moves have split has opened, and stays open whatever the clock counts from.

**Test.** `MovesBackTest.theWindowOfASplitGroupStaysOpen`.
