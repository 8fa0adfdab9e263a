# An excluded group stays split after a restore

**Open. Found by** random logs.

**How it shows.** A restore goes unnoticed, and a staged group is excluded, which aborts its move. The restore is then found, and a member turns out to have crossed. The group stays split until `exclude --undo`.

**Why it stays.** To move either part would break an acknowledged exclusion, and nothing showed the split when that was accepted. `exclude` is refused once the attempt is in doubt.

**Test.** `RankedRequestsTest.aGroupRejoinsThoughItWasExcludedBeforeARestoreShowedItsSplit` is expected to fail.
