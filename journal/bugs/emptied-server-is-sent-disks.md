# A later request could send disks to a store whose server had been called empty

**Found by** reading the code.

**How it showed.** A drain called a host empty, and its program began to reboot it. A drain that was asked for next sent disks to a store at that host's address.

**Cause.** The log lacked hosts' addresses, so the rules for disks could not see which host serves a store.

**Fix.** Each host's addresses are logged. A store counts as taken down from when a drain calls one of its servers empty until the host is given back and its program has ended. A VM whose disks must go there is blocked, with that drain's name.

**Cost.** One more entry in the log when a host's addresses change.

**Test.** `ServedDisksTest.aHostIsNeverEmptyWhileAnotherDrain…`.
