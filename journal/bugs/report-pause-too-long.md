# The report gave 18 s for a pause of 61 ms

**Found by** a model-run test of reports against the hypervisors' records. The destination's agent died after the
resume, before its report arrived.

**Cause.** The next agent found the guest running, and dated the resume as then.

**Fix.** It reports that it found the guest running, and the pause is shown as [not
timed](report-loses-pause-of-killed-source.md).

**Test.** `TrueStatusTest.aDestinationsOutageIsNotReportedAsAPause`.

**Cost.** A flag in the agent's report.
