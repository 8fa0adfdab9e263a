# Long replies freed the ids of earlier commands

Found by a model-run reading of the ledger. A hundred cancels of a very large split group pushed all earlier commands
out of the history, so that a repeat would have been carried out again.

**Cause.** The history dropped whole commands to bound the names in its replies.

**Fix.** It drops only those names.

**Test.** `StandingRequestsTest.longRepliesDoNotFreeTheIdsOfEarlierCommands`.

**Cost.** A repeat of such an old cancel no longer names the VMs that went on. It is a rule of log format 3.
