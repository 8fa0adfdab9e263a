# A server that is restarting is said to have ended

**Symptom.** In `checks/nova --local start-in-move`, the owner started a shut-off server just as `waves move` was asked for it. The command was refused with "is no longer running", 2.6 s after the server had booted.

**Cause.** Nova starts a server by removing its domain and defining it anew, which took 4 s on a loaded machine. The agent listed the host in between.
The ledger awaits such a VM for two minutes, but `move` answered for it as for one that has ended.

**Fix.** The refusal says that the VM may be restarting, and to ask again. It is still a refusal, so that part of the check still fails when its first step loses this race.
To accept the request would also accept one for a VM that was just deleted, and the fault trials could not be repeated on such a change.

**Test.** `CloudRowsTest.aServerWhoseDomainNovaIsMakingAnewIsNotSaidToHaveEnded`.
