# An excluded group stays split after a restore

**Open in part. Found by** random logs.

**How it shows.** A restore goes unnoticed, and a staged group is excluded, which aborts its move. The restore is then found, and a member turns out to have crossed. The group stays split until `exclude --undo`.

**Fix.** A restore brings a new leader, which marks each entry with the inherited attempts that no host has yet confirmed. `exclude` is refused while such an attempt
is a staged one of the group (`RankedRequestsTest.aStagedGroupIsNotExcludedWhileANewLeaderCannotRuleOutACommit`). That lasts until either host reports, and `cancel` works meanwhile.

**What has no fix.** A leader that is restored with its memory inherits nothing, and cannot know of the restore. To move either part would break an acknowledged exclusion, and nothing showed the split when that was accepted. `exclude` is refused once the attempt is in doubt.

**Test.** `RankedRequestsTest.aGroupRejoinsThoughItWasExcludedBeforeARestoreShowedItsSplit` is expected to fail.
