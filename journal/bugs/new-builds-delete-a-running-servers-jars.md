# New builds deleted a running server's jars

**Found by** a model-run reading of `StartCache`. Each build copies its jars into a start-up cache, and only the newest
three were kept. An agent that ran on through three later builds lost the jars from which it starts its watchdog, and
any that it had not yet opened.

**Cause.** `dropOldBuilds` went by age alone.

**Fix.** It keeps a cache that any process names on its command line. A lock file was the other choice, but servers of
earlier releases would not hold it.

**Test.** `StartCacheTest.anOldBuildIsKeptWhileAProcessRunsFromIt`.

**Cost.** A cache in use stays on disk until a later build finds it idle.
