# A stream's keeper spun for ever if it could not open its log

**Found by** a model-run look at the processes that the tests had left. Two shells had each used a whole core for an hour.

**Cause.** The log's folder was gone when the agent ended. The redirection failed, so `exec` returned, and the loop read the end of its
input again. The program that saves the copy never ran. A full folder would do the same.

**Fix.** The log is opened by itself, and the program runs without it if that fails.

**Test.** `KeeperScriptTest`.
