# An idle seed kept a VM of its spread group waiting for ever

**Found by** `bench/faults --disks 9100510`, soon after a13b9110.

**How it showed.** Status said that a place was being found for a VM's disks. The leader proposed the same host every 10 s, and the ledger refused it.

**Cause.** That host held the seed of a spread mate that was not to move: it had not been seen since a power cut. A paused drain does the same.
Plans know only the room of such a seed, while the ledger also held its spread rule against others.

**Fix.** A seed counts for the rule only while its VM is to move. If that VM is asked for again, the rule is checked as ever, and it needs another host.

**Test.** `SeedingTest.theSeedOfAGuestThatIsNotToMove…`.

**Cost.** A paused drain's seed may have to be made again.
