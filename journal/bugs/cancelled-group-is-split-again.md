# A cancelled group was split again

Found by a model-run test of requests and later files. It was split at `cancel --all`, turned back, and was staged
again.

**Cause.** A cancel recorded nothing for a split group, since clearing its request would strand it.

**Fix.** A cancel marks every VM that it names. After each entry, a marked VM that has a move ahead is cancelled, unless
its group is crossing. A later request removes the mark.

**Test.** `StandingRequestsTest.aCancelHoldsForASplitGroupOnceItHasTurnedBack`,
`StandingRequestsTest.aLaterRequestEndsACancelThatWaits`.

**Cost.** A field in `VmState`. It is a rule of log format 3.
