# A guest whose window was put off stayed throttled

**Found by** a model-run test of the core. New files moved its window two hours on. It was held ready at a throttle of
95%.

**Cause.** Only waiting units were kept back for their windows.

**Fix.** A copy that the present plan would not begin for twice its length, and at least 10 s, is aborted and waits in
the queue.

**Test.** `PlanAndNightTest.aCopyWhoseWindowIsPutOffEndsAndBeginsAgainInTime`.

**Cost.** What was copied is copied again. A window that is put off by less still holds the guest ready until then.
