# Files that regrouped an excluded VM had it moved

Found by a model-run test of requests and later files. An excluded VM was put in a group that was due, and moved with
it.

**Cause.** A VM whose group changed was given the request, cancel and exclusion of its first mate, whatever its own
were, and never passed its own on.

**Fix.** `Conflicts` refuses files that would join a VM which is to move with one that was told otherwise, and names
both. In every other case `Newcomers` gives the whole group the one request, or the exclusion, that any member has.

**Test.** `LaterFilesTest.anExcludedVmDoesNotJoinAGroupThatIsDue`,
`LaterFilesTest.anExcludedVmTakesItsExclusionToAGroupThatIsNotDue`.

**Cost.** The operator settles the conflict with one command. It is a rule of log format 3.
