# A survey did not try the paths from a further hall

**Found by** a model-run reading. The night fetches a group's member from such a hall, but a closed path from there went unreported, and its round trip untimed.

**Cause.** `PathCheck` tried only the ways out of the hall that is being emptied.

**Fix.** It also tries those from each hall that shares a group with that one. That costs a probe from each of its hosts.

**Test.** `PathCheckTest.aFurtherHallIsTried…`. It was not run on real processes.
