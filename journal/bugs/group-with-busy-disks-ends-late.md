# A group with busy disks took far longer than its plan

**Found by** a model-run test of plans, in the simulator: 1,002 s for a plan of 590.

**Cause.** The plan counted a disk's writes only while that disk was seeded. A group's disks are all mirrored until the last member is ready, and those writes slow the rest.

**Fix.** `SeedForecast` gives such a group the time that its disks and memory need on what its writes leave of the path. Eight guests with 20 GiB each, on 28 Gbps, in simulated seconds:

| MB/s of each | plan and doubt before | now | night |
| --- | --- | --- | --- |
| 50 | 65 + 33 | 69 + 35 | 73 |
| 200 | 81 + 43 | 121 + 56 | 114 |
| 350 | 117 + 66 | 403 + 160 | 412 |
| 350, prepared | 77 + 57 | 241 + 110 | 365 |

**What is left.** Of 36 such halls, 5 had passed the plan and its doubt. Two still do, both with writes of 80% of the path. There the time turns on the last few percent, and on how much is
overwritten before it is sent: with disks of 5 GiB the plan is now 75% too long, and with 100 GiB the night had not ended after 1.75 times its plan. No one factor serves both.

A [change to allowances](short-cut-lands-two-allowances.md) shifted the table's last night to 310 s, within its doubt, and so failed the test that expected it to be late. That mended nothing: with disks of 100 GiB
it takes 740 s for a plan of 332 + 160, and the test now has those.

**Tests.** `SeedsFollowThePlanTest.aPlanCountsWhatAGroupsDisksWrite…`, and the one after it, which is expected to fail.

**Cost.** Some such halls no longer fit, though their nights would.
