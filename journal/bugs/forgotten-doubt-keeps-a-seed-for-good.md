# Files that dropped a host of a doubted move blocked its VM for good

**Fixed. Found by** `bench/faults --disks`, seed 97000009 of b41f9d86.

**Cause.** The guest may have run on the disk copies of an attempt that is in doubt, so only a ruling on that attempt ends them. Both hosts had been declared off, and files
dropped one of them 40 ms later, before the leader had ruled. The ledger forgot the attempt, and nothing could end its copies any more. The guest was booted on a third host.
A VM has only one seed, so it was blocked from then on, with the false advice to make room.

**Fix.** Files cannot drop a host of a doubted attempt that moves disks, as was already so for a shut-off VM. The refusal names `waves resolve VM`.
Ending the copies together with the attempt would have been a guess about which disks are the newest.

**Test.** `RestoreTest.norOfAGuestInDoubtWhoseDiskCopiesWouldThenBlockItForGood`.
