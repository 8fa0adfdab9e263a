# A cancel after a failover left a running server in `ERROR`

**Found by** a model-run test of the OpenStack connector. The destination was fetching an image for two minutes.

**Cause.** The new leader took the preparation for lost, and reset the server. Nova's later rollback failed on the cleared task.

**Fix.** The leader awaits the source, whose driver cancels the request. A rollback that finds the task cleared ends its record all the same.

**Cost.** A cancelled server stays `MIGRATING` until its preparation has ended.

**Test.** `NovaTest.mendsNothingUntilTheSourceHasEndedItsMigration`, and `checks/nova --local slow-image`.
