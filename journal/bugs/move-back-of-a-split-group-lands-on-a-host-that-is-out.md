# A split group's move back landed on a host that was out

**Found by** a model-run test of requests, on real processes.

**How it showed.** The reply promised another host, and one had room. The member went to the drained one.

**Cause.** A group that was told to turn aimed at the hosts that it had left, as one that turns by itself does.

**Fix.** It has no preferred host while that one is out. The host stays open to it as a last resort, since the group must be whole.

**Test.** `RankedRequestsTest.aGroupThatIsToldToTurnDoesNotAimAtAHostThatIsOut`.

**Cost.** None is known.
