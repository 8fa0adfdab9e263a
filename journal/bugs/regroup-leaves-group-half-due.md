# A due VM in a new group was copied for ever

Found by a model-run test of requests and later files. Files put it in a group that nobody had asked for. It could never
commit alone.

**Cause.** A VM whose group changed was given the request, cancel and exclusion of its first mate, whatever its own
were, and never passed its own on.

**Fix.** `Conflicts` refuses files that would join a VM which is to move with one that was told otherwise, and names
both. In every other case `Newcomers` gives the whole group the one request, or the exclusion, that any member has.

**Test.** `LaterFilesTest.aDueVmTakesItsNewGroupAlong`.

**Cost.** It is a rule of log format 3.
