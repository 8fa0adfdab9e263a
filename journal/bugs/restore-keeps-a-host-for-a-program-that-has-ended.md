# After a restore, a rolling drain waited for ever for a program that had ended

**Found by** a model-run test of the operator's tools, with a backup that was taken while the program ran.

**Cause.** A finished run's lock file was deleted, and a missing file meant another machine's run.

**Fix.** A finished run leaves an empty file in another folder. The log's name of the machine was not used, since two machines may share a host name.

**Test.** `LocalRunTest.aRunThatARestoreBringsBackIsKnownToHaveEnded`. **Cost.** One empty file a run, which nothing deletes.
