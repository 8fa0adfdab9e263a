# A calm guest stayed throttled above a lowered limit

**Found by** a model-run test of the QEMU driver. QEMU kept 98% after the limit was set to 10%, while status said 0.

**Cause.** QEMU changes its throttle only after the guest has twice written too much. The agent reported the figure that
it had asked for.

**Fix.** The driver passes on QEMU's own figure, and orders carry the guest's limit. `Throttle` reports the higher
figure, and ends a copy that stays over the limit for 1.75 s. Ending every copy that lags behind the figure asked for
was not built: under emulation an ordinary change takes up to 6 s.

**Test.** `HostAgentTest.aThrottleThatStaysOverALoweredLimitIsReportedAndEndsTheCopy`.

**Cost.** That copy begins again. Three fields are added to the agents' messages, which older programs ignore.
