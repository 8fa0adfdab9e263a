# A member that turned up in mid-copy hung its group

Found by a model-run test of requests and later files. The newcomer was never admitted, and its mate's copy held the
whole link.

**Cause.** A group's copies are planned together, and one that is under way takes no more members. The commit waited for
all of them.

**Fix.** When a group gains a due member, the ledger aborts its unstaged attempts, and it is planned afresh.

**Test.** `LaterFilesTest.aGroupThatGainsAMemberInMidCopyBeginsAgain`.

**Cost.** What had been copied is sent again. It is a rule of log format 3.
