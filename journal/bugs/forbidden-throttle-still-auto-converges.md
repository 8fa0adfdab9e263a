# A guest with a throttle limit of 0 was copied with `auto-converge`

**Found by** a model-run test of the QEMU driver. Its previous attempt had been throttled.

**Cause.** The driver remembered a throttle for the next attempt, and knew nothing of limits.

**Fix.** The leader remembers it, and expects a throttle only where the limit allows QEMU's least, 1%.

**Test.** `LeaderAttemptTest.aCopyAfterAThrottledOneIsReadyForAThrottleIfItsLimitAllowsOne`, and
`QemuDriverIT.throttlesOnlyACopyThatExpectedItAndSaysByHowMuch`.

**Cost.** A new leader has forgotten, so a need that it does not foresee costs one more attempt.
