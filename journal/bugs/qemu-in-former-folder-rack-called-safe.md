# A guest in a folder that an agent once used was ignored

**Found by** a model-run test of the QEMU driver. The agent was restarted with another folder. The running guest became
`GONE`, and its rack was called safe.

**Cause.** Any QEMU beside an agent's token was taken for another host's, and tokens are never removed.

**Fix.** That exception is gone. `&only=` alone divides a machine.

**Test.** `QemuOwnershipIT.aGuestInAFolderThatAnAgentOnceUsedIsListed`.

**Cost.** Hosts that share a machine need the `&only=` that the manual has always asked for.
