# An agent of the last release could not read a new kind of need

**Found by** a model-run test of an upgrade. The survey said "No word on what guests need", and the older agent logged a failure again and again.

**Cause.** `CardOffload` was new, but had the format 2 that the last release already reads. So the leader asked the older agent, which took it for a CPU.

**Fix.** It has format 3, as every kind that is new in this release has.

**Cost.** None.

**Test.** `NeedTest`.
