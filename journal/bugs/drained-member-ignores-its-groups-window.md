# A member that was drained within its hall ignored its group's window

**Found by** a model-run reading of the audit's excuses. The manual says that a group obeys its members' tightest window, but f1194c09 had excused such moves.

**Cause.** A member that stays in its hall moves alone, and only its own window was looked at.

**Fix.** Its window is narrowed to those of its running mates, on its drain's clock. The excuse is gone.

**Test.** `WindowsTest.aMemberThatIsDrainedWithinItsHallKeepsItsGroupsWindow`. **Cost.** A mate's window can now hold up a drain.
