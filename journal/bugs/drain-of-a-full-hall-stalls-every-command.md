# A drain in a full hall stalled every command

**Found by** a model-run test of the ledger's fixes.

**How it showed.** A hall had 1,500 full hosts and 9,000 VMs in pairs, and a drain allowed it and another. On crowded cores a command took 1.6 s with 20 hosts out, 7.4 s with 75, and over 20 s with 150. At abb7adee it took 0.09 s with 75.

**Cause.** As the log applied each command, `FullHalls` judged every drained member against every host. [The fix for full halls](drain-blocks-a-group-though-its-other-hall-has-room.md) brought it in.

**Fix.** The hall's free room is reckoned once for each review, and only the 16 roomiest hosts that suit a member are judged in full.

**Test.** `FullHallsTest`, which counts what a command allocates. The case passed on real processes after the fix.

**Cost.** That limit brought in [another bug](sixteen-roomier-hosts-hide-the-one-that-fits-a-group.md), whose fix leaves some full halls unnoticed.
