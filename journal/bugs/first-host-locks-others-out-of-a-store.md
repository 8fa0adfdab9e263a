# The first host to use a store locked the other hosts' agents out of it

**Found by** a model-run test in which the agents' users had different numbers.

**Cause.** The store's `.waves`, which all hosts share, was made under the agent's umask.

**Fix.** It gets the group and mode of the store's folder, also if an earlier release made it. A source now uses it
while it seeds, so `prepare` shows any trouble.

**Test.** `DiskIdentityIT.whoeverMayUseADiskFolderMayUseTheFoldersThatAreMadeInIt`.

**Cost.** None.
