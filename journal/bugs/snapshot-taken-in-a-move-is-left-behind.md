# An internal snapshot that was taken in a move was left behind

**Found by** a model-run test of real guests.

**Cause.** A disk was checked for snapshots only as its stream opened.

**Fix.** A snapshot that is taken later fails the attempt.

**Test.** `DiskIdentityIT.aSnapshotThatWouldBeLeftBehindFailsTheAttempt`.
