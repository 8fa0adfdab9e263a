# A cancel that waited for a split group was carried out while a member rebooted

**Found by** a model-run test of suspended splits. After `cancel --all`, the member that had crossed was stopped and
started. Its mates' moves were cancelled in between, and the group stayed split for good.

**Cause.** A suspended split did not count as crossing, for this or any other guard.

**First try.** A fix was built (7aaf0260): the cancel waited until the group was whole, or the member had stayed down until
`max_split_s`. But where the member was really dead, its mates then moved after an acknowledged cancel, with no split to
mend. The audit broke `durable` in seeds 70630, 71534 and 73376 of 4,000. To disobey a command is the worse harm, so
that part was undone. The other guards of [mate-crosses-during-reboot](mate-crosses-during-reboot.md) stay.

**Fix.** A cancel is no longer carried out at one moment. It is a mark that stays, and holds the VM unless its group runs in
both halls after a move. So the mates are held while the member is down, and follow only if it returns while it is awaited.

**Test.** `AwaitedMemberTest.aCancelGoesOnWaiting`, and `aCancelHoldsTheMatesForGoodIfTheMemberStaysDown` for the first try's fault.
