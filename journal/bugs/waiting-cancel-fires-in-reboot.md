# A cancel that waited for a split group was carried out while a member rebooted

**Found by** a model-run test of suspended splits. After `cancel --all`, the member that had crossed was stopped and
started. Its mates' moves were cancelled in between, and the group stayed split for good.

**Cause.** A suspended split did not count as crossing, for this or any other guard.

**Fix and cost.** Those of [mate-crosses-during-reboot](mate-crosses-during-reboot.md). The cancel is carried out once
the group is whole, or the member has stayed down until `max_split_s`. Mates may cross until then.

**Tests.** `AwaitedMemberTest.aCancelGoesOnWaiting` and `noCommandOrFilesStrandIt`.
