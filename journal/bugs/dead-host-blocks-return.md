# A host that died in mid-copy blocked `return`

Found by a model-run test of moves under faults. The night was done and the host declared off, yet `return` was refused
for VMs "still to move", and so were files without that host.

**Cause.** Its side of the attempt stays unsettled, and any attempt in the ledger blocked a change of halls or hosts.

**Fix.** An ended attempt that waits only for hosts that are off blocks nothing. It stays for their return, and is
forgotten if the files drop one of its hosts. A refusal for any other attempt names the host that it waits for.

**Test.** `DoubtTest.aHostThatDiedInMidCopyKeepsNobodyFromReturning` and `aHostThatDiedInMidCopyCanLeaveTheFiles`.

**Cost.** A host whose attempt was forgotten is not told to clear up after it. It needs format 3.
