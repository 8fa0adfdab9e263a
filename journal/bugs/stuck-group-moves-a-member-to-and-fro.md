# A group that could not be joined moved its other members to and fro

**Found by** `bench/faults --cloud 9301239`, at bad2da52.

**How it showed.** Boots had split a staged group. One member in each hall had a pause limit that the round trip ruled out. Two other members crossed seven times in 26 minutes, three of them
into the hall that was being emptied. The audit counted the time between the blocks, and failed the split.

**Cause.** A group whose way on is stalled turns round if its way back is open. That way was judged without the round trip.

**Fix.** The way back is shut while the path, as last measured on the way on, is too long for a member that would have to take it.
The group still stays split, which is [another bug](found-split-group-has-a-member-that-cannot-move.md).

**Test.** `FoundSplitTest.noMemberGoesToAndFro…`.

**Cost.** None is known.
