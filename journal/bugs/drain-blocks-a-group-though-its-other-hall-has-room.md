# A drain blocked a group, though its other hall had room

**Found by** `bench/faults --drains 7000234`, and a model-run test of requests, on real processes.

**How it showed.** With `drain --to OWN,OTHER` and no room in its own hall, a declared group stayed blocked.

**Cause.** A drain that allowed a group's own hall never sent it to another.

**Fix.** After each command, and whenever the leader logs a block, `FullHalls` asks whether any host of the hall could take each such member. If none could, that member's
claim passes over the hall, and so takes the group along. That is undone if room comes before the group has set out.

A first fix let a group with only one running member choose as a lone VM does. It passed the seed, did nothing for real groups, and was removed.

**Test.** `RankedRequestsTest.aGroupGoesToItsDrainsOtherHallWhileItsOwnHasNoRoom`.

**Cost.** The log knows memory, cores and placement rules. A member that only its CPU or the space for its disks keeps out of its own hall stays blocked, with that reason.
