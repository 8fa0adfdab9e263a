# A more urgent drain kept a group split past its limit

Found by a model-run test of suspected faults. The group was split for 72 s of 45.

**Cause.** Its window was counted afresh from the later drain, and shut again.

**Fix.** [A split group's window stays open](drain-strands-split-group-with-a-window.md).

**Test.** `MovesBackTest.theWindowOfASplitGroupStaysOpen`.
