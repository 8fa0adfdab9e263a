# A split group that is blocked goes on copying, and starves the other moves

A stall, with a forecast that is too early. No guest is harmed.

In a lab with one link, a staged group of five guests of 2 GiB, each writing 350 MB/s, had one member across. The other four were then
given `limits --max-downtime-ms 1`. Status called them blocked, with the right reason and remedy, but their copies went on: two of them
sent 24 GB each before they were given up. Two small VMs waited "for room on the links" for the two and a half minutes that this
lasted, while status said "in 7s for those that can move". Once the limits were loosened, everything moved within 25 s.

It showed under f16facc3's leader, under 2427b3e's, and under this build's after an upgrade from either.

**Cause.** The first guess was that a split group's copies go first, whatever the plan says. That only made it visible. A copy was given
up if the round trip ruled out a member's pause limit, but a limit that is too short on any path was left out of that rule. Such a copy
can never be stopped, so it went on until it had sent ten times its memory. A lone VM's did too.

**Fix.** `LongPath.rulingOut` asks what admission asks, `Feasibility.ofPause`, of every copy under way.

**Test.** `StagedGroupsTest.membersThatCanNeverBeStoppedLeaveTheLinksToOtherVms`.
