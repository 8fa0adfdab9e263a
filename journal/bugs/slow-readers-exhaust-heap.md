# Slow readers passed the limit of four listings, and the leader ran out of memory

**Found by** a model-run test of the API. Ninety readers of `/v1/vms` at 64 KB/s each got 200, and the scheduler died.

**Cause.** The quota was given back when the handler returned, and the answer was written afterwards.

**Fix.** `ApiServer.send` writes within the quota, on followers too. All answers that wait for a reader may hold an
eighth of the heap, since 512 reads of a large `hosts` or `actions` could still fill it.

**Test.** `LimitsIT.aReadCountsUntilItsReaderHasTakenTheAnswer`.

**Cost.** Four slow readers of every VM now make a fifth wait, as the manual says.
