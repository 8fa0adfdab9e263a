# A port that stuck long ago passes for an idle one

**Found by** a model-run reading of the fix for [prometheus-forgets-stuck-port](prometheus-forgets-stuck-port.md). A
scheduler that starts over five minutes after a trunk port's count stuck takes that port for one on standby, and gives
its tenants' room to migration. Where only the whole link has a speed, a port whose count vanishes is likewise forgotten
when another flaps.

**Cause.** What shows that a port was busy is in the process's memory alone.

**Open.** No fix has been tried. A longer first query, or the doubt kept in the log, would narrow it.

**Test.** `PrometheusCountersTest.aPortThatStuckBeforeTheSchedulerStartedIsInDoubt`, expected to fail. The vanishing
count has none.
