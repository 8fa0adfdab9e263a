# A port that stuck long ago passed for an idle one

**Found by** a model-run reading of the fix for [prometheus-forgets-stuck-port](prometheus-forgets-stuck-port.md). A
scheduler that started after a trunk port's count had stuck (five minutes after, behind Prometheus) took that port for
one on standby, and gave its tenants' room to migration.

**Cause.** What showed that a port was busy was in the process's memory alone.

**Fix.** The count itself shows it. A port that has counted more in all than a standby port does at once, and nothing
since it has been watched, is in doubt while another port counts. A real standby port counts its LACP or LLDP frames, and
the first of them ends the doubt. The warning now says that a port's count is missing or stands still.

A longer first query would only have moved the limit, and doubt in the log would have missed a new cluster.

**Tests.** `PrometheusCountersTest.aPortThatStuckBeforeTheSchedulerStartedIsInDoubt` and
`CountersTest.aPortThatOnceCarriedTrafficIsInDoubtUntilItCountsAFrame`.

**Cost.** A port that once carried traffic and now sends no frame at all halves its link's room. So does one that was
already down when the scheduler started, if only the whole link has a speed. Giving each port its speed, or leaving that
port out, ends it.
