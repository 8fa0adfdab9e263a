# A trial cluster's disk replaced acknowledged commands

**Found by** a model-run test of the operator's tools. One scheduler of three was started on a backup from a wiped trial
cluster. It joined, and once it led, the trial's history had replaced the real one.

**Cause.** Nothing in a data folder said which cluster it was of. Both logs began in term 1, and Raft takes entries of
one term and index for the same.

**Fix.** Each folder keeps a lineage, which goes with every poll, vote, append and snapshot. A stranger is ignored, and
exits once a sound majority has told it so. [The design](../disk-identity.md).

**Test.** `IdentityIT.aDiskOfAnEarlierClusterIsRefusedEvenWithItsMark` and
`foldersWithNoIdentityGainOneAndThenOneWithoutIsRefused`; `DiskIdentityTest`.

**Cost.** A new file in the folder, and about 100 bytes on each append. Once every member has been upgraded, a backup
from before is refused, and so is a scheduler of an older release.
