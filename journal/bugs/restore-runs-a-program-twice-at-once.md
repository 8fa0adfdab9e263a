# After a restore, a repeated drain ran its program twice at once on a host

**Found by** a model-run test of the operator's tools. The first command also exited with 2, and said falsely that another drain had its name.

**Cause.** Only the log kept two runs apart, and the restore had lost the first.

**Fix.** A run also takes a lock of its machine that is named for the cluster's authority and the host, and waits for it. A command whose drain has vanished exits with 1, and
names the hosts on which its program may still work.

**Test.** `LocalRunTest.noRunAsksForLeaveWhileOneThatTheClusterHasForgottenHasItsHost`. **Cost.** One empty file a host.
