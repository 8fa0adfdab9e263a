# A drain blocked a group, though its other hall had room

**Found by** `bench/faults --drains 7000234`, and a model-run test of requests, on real processes.

**How it showed.** With `drain --to OWN,OTHER` and no room in its own hall, a declared group stayed blocked.

**Cause.** A drain that allowed a group's own hall never sent it to another.

**Fix.** After each entry that can change the room, `FullHalls` asks whether any host of the hall could take each such member. If none could, that member's
claim passes over the hall, and so takes the group along. That is undone if room comes before the group has set out.

A first fix let a group with only one running member choose as a lone VM does. It passed the seed, did nothing for real groups, and was removed.

**Test.** `RankedRequestsTest.aGroupGoesToItsDrainsOtherHallWhileItsOwnHasNoRoom`.

**Cost.** The log knows memory, cores and placement rules. A member that only its CPU or the space for its disks keeps out of its own hall stays blocked, with that reason.

**What the fix broke.** A model-run test of it found three faults.

| fault | mended by |
| --- | --- |
| With 900 members and 1,500 full hosts, each command took 30 s, since every pair was judged in full. | The hall's free room is reckoned once, and only the 16 roomiest hosts that suit a member are judged. |
| A group stayed bound for a full hall after a landing had freed room in its own. | It is judged after landings and churn too, and not only after commands and findings (`aGroupStaysInItsHallOnceAGuestHasLeftRoomThere`). |
| A group with room for one member of two stayed blocked. | The same (`aGroupLeavesItsHallOnceAMateHasTakenTheLastRoomThere`). The first member then moves twice. To turn while it copies would free its room, and undo the judgement. |

The log did not know that a host was silent, so a group whose only room was on one waited for it. A silence of 10 s is now [announced](../headline.md) in the log, and that host's room no longer counts
(`AbsentVmsTest.aGroupGoesToItsDrainsOtherHallIfItsOnlyRoomAtHomeIsSilent`). A host that refuses the guest is still not logged.
