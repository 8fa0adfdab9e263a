# A later split took the port from one whose limit came first

**Found by** `bench/faults --drains 9400005`, at 42c4237a.

**How it showed.** Three split groups needed one slow destination. One with 7 s of copying left gave way to a member that needed a minute, and was split for 164 s of 150.

**Cause.** All groups with no time in hand had one precedence, and were then served by what a delay costs the night. That favours the largest.

**Fix.** Of those, the one whose limit or window ends first goes first. One that is already late goes after those that are not. A group that is converging still keeps its rate.

**Test.** `FoundSplitTest.ofTwoThatArePressed…`.

**Cost.** Such a night may end a little later.
