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

## The plan now says that it does not know

The forecast is no better: no one factor serves both sizes of disk. But the error has a known shape. The group is copied on what its writes leave of the path, so its time goes as 1 / (1 - load).
Above a load of one half, a plain "Fits" now needs a deadline that holds with 30% more writes, and a nearer one is [not known](../not-known.md). From a load of 77% no deadline does.

15% was tried first, and gave the hall with 100 GiB at 350 MB/s a plain "Fits" at 1,001 s. Its group is in fact blocked, and had not moved after 2,000 s. Of 24 halls (5, 20 and 100 GiB; 200 to 350 MB/s; prepared or not),
the two with that size and rate did not end. The other 22 ended within their plan and its doubt, and four of them are now not known at any deadline.

**Tests.** `SeedsFollowThePlanTest.itIsNotKnownWhetherAGroupWhoseDisksNearlyFillItsPathEverEnds` and the one after it, in place of the expected failure.
