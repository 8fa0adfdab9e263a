# A cancel that waited for a split group was carried out while a member rebooted

**Found by** a model-run test of suspended splits. After `cancel --all`, the member that had crossed was stopped and
started. Its mates' moves were cancelled in between, and the group stayed split for good.

**Cause.** A suspended split did not count as crossing, for this or any other guard.

**Open.** A fix was built (7aaf0260): the cancel waited until the group was whole, or the member had stayed down until
`max_split_s`. But where the member was really dead, its mates then moved after an acknowledged cancel, with no split to
mend. The audit broke `durable` in seeds 70630, 71534 and 73376 of 4,000. To disobey a command is the worse harm, so
that part was undone. The other guards of [mate-crosses-during-reboot](mate-crosses-during-reboot.md) stay.

**Left to try.** Hold the mates while the member is down, and let them follow only if it returns.

**Test.** `AwaitedMemberTest.aCancelGoesOnWaiting`, expected to fail.
