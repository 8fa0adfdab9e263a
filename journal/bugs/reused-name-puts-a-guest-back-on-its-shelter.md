# A reused drain name makes a put-back send a guest from its own host to its old shelter

**Open. Found by** a model-run test of the fixes to requests, on real processes. It showed in 2 of 2 runs of 1b6828a9.

**Fault.** `drain --host H --put-back` takes web to S. `drain --host S --put-back` takes it on. `--done H` brings it home. H is drained again with `--put-back` under its default name, and given back: web is home again. `--done S` now moves web from H to S, where it stays.

**Promise.** commands.md, "Putting VMs back": if a second drain moves the VM on from its temporary host, "the VM still returns to its first host".

**Cause.** `PutBacks.wasOnlySheltered` needs the first drain's record (`hostDrains()::has`) and journey. The second drain of that name erases both. Not tried before 15891209.

No fix has been tried.

**Test.** `RequestOutcomesTest.aGuestStaysHomeThoughTheDrainThatShelteredItIsForgotten`, which is expected to fail.
