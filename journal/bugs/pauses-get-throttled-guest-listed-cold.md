# Three pauses got a throttled guest listed for a cold move

**Found by** a model-run test of the QEMU driver. Each `waves pause` stalled the copy, which was then cancelled.

**Cause.** The leader counted that against the guest, though it had withheld the rate itself.

**Fix.** A source says `held_back` if a copy that was begun for a throttle fails within 3 s of having under 1 MB/s, or
is ended for a lowered limit. That covers a budget of 0, a dip and a failover too. The leader does not count such a
failure.

**Test.** `ImmovableGuestsTest.pausesThatEndAThrottledCopyDoNotCountAgainstItsGuest`, and
`HostAgentTest.onlyAThrottledCopyThatWasGivenNoRateIsHeldBack`.

**Cost.** None.
