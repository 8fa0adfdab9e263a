# A replacement that was refused took effect

**Found by** a model-run test of the log. The leader fell after logging the new members, and answered 409, "Not
replaced".

**Cause.** Every failure was answered as a refusal.

**Fix.** Only a request that is unsound, or whose new member never caught up, gets 409. Any other gets 503, which the
command line repeats.

**Test.** `ReplicasIT.aReplacementWhoseLeaderFallsIsNotSaidToHaveFailed`.

**Cost.** None.
