# A survey between two tries at `return` forgot the way home

Found by a model-run test of requests and later files. The second `return` found no VM to move.

**Cause.** The site's own files turn the halls again, and that made each VM's present host its own.

**Fix.** A VM that has not gone back keeps the host that it was to return to.

**Test.** `WayHomeTest.theSitesOwnFilesBetweenTwoTriesDoNotForgetIt`.

**Cost.** It is a rule of log format 3.
