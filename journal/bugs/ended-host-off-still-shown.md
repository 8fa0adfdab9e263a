# Files ended a `--host-off` in silence

**Found by** a model-run test of the operator's tools. A host was declared off, and `evacuate` was given files with a
change in another row. The log took their row for the dead host as news of a guest there. `evacuate` had planned without
it and said "Fits", and the leader went on saying "Declared off".

**Cause.** The preview did not know that rule of the log, and the cache of hosts heard only of changes that came from
agents or `resolve`.

**Fix.** The preview tells new files from a repeat by a digest, and blocks such a VM with the reason. The reply says
that the word has ended. The cache rereads the hosts that are off.

**Test.** `NewFilesTest.filesThatEndTheWordOnAHostSaySoEverywhere` and
`StatusCacheTest.aHostIsNoLongerCalledOffOnceFilesHaveEndedThatWord`.

**Cost.** `/v1/measurements` gains `groundwork`. The preview still repeats rules of the log; to apply the files to a
copy of the ledger would end that, but would move the work of every `plan` to the leader.
