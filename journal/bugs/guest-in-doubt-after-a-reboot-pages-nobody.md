# A guest that a reboot of the schedulers left stopped fired no alert

**Found by** a model-run test of the alert rules in a live Prometheus. Status listed the guest as stopped, and
`waves_longest_stop_seconds` stayed at 0.

**Cause.** The time of a stop came from the steps that hosts report, and the hosts of a doubted attempt report none.

**Fix.** A doubted guest counts as stopped, from when this leader first saw the attempt, unless either host says that it runs it.

**Test.** `RestoreTest.aGuestThatWaitsInDoubtCountsAsStopped`.
