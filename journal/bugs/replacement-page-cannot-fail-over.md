# A page that a replacement scheduler served could not fail over

**Found by** a model-run test of replacing a scheduler. The other schedulers refused its origin until they were
restarted, and their own pages still named the dead one.

**Cause.** `WebPage` took the origins from the cluster file, once.

**Fix.** It takes them from the log's members at each request.

**Test.** `ReplicasIT.aReplacementBecomesPartOfTheMajority`.

**Cost.** None. A page that was open before the replacement learns of the new member when it is reloaded.
