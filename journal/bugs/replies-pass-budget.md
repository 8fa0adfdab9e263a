# Replies to moves in the other direction took a link past its budget

**Found by** the outside check's `lowered-budget`. One second held 125.15 MB under a budget of 125, of which 1% was to be spared. The record was not kept.

**Cause.** Each direction was leased its whole budget, and also carried the acks of the lanes that went the other way. Frames are short under a low budget,
so those count for more. With one guest moving each way under 1.5 Gbps, the fullest second held 100.14%. With one guest alone it held 98.42%,
and the way back 0.88%. Under the check's own budget, two ways gave 99.98%. That this was the check's failure is likely, and cannot be proved.

**A wrong guess** was that `Pacer` makes up for stalls on the rate to come. `PacerTest` already bounds that in every second, so it stays.

**Fix.** `ReplyRate` estimates what each lane draws: two replies for each of its shortest usual frames, its pings, and TCP's acks. The other direction's
limit leaves that free. A rate is raised only as far as the other direction has already made way. The estimate is not metered, and is at most half of the lane's own bytes.

**Tests.** `LinkLimitsTest.movesThatGoBothWaysLeaveRoomForEachOthersReplies`; `checks/cases/replies-pass-budget.py` on real processes now gives 91.2%.

**Cost.** None while moves go one way. While both directions are full, each loses about 5% on a real link, and a tenth in a lab under a low budget.
Plans do not count that.

**Still open: the estimate can be short.** The answers to pings come to 3,080 bytes a second, with room for 2,500. A path that reorders draws an ack for every packet, 77 MB for each GB, with room for 52. Both tests in `ReplyRateTest` are expected to fail.
They go by sums, and no run has shown either. The destination's kernel sends acks unasked, so no lease can hold them, and only a larger reserve could. That would cost another 2.5% of every night that goes both ways, and was not tried.

**The larger reserve was then taken.** The room now holds an ack for every packet, and up to 70% of a slow lane's own bytes, which covers the answers to pings. Both tests pass. A night that fills both
directions loses that further 2.5% at an MTU of 1,500, and 0.4% at 9,000. One that goes one way loses nothing. A fast lane now also draws fewer answers than the estimate counts, about one for each MiB.

**The smaller reserve was then shown to be too small on a real kernel.** Until then only sums had said so. A TCP sender wrote 65,000 bytes every 13 ms through a tun device with an MTU of 1,500,
which delayed a share of the data packets by 1 ms and counted the packets each way. The smaller reserve allowed 0.5 acknowledgements for each packet.

| packets delayed | none | 1% | 10% | 50% |
| --- | ---: | ---: | ---: | ---: |
| acknowledgements for each packet, at a round trip of 0.2 ms | 0.12 | 0.25 | 0.31 | **0.69** |
| at 10 ms | 0.26 | 0.23 | 0.27 | **0.71** |

The last column is a pair of unequal links that take packets in turn. There a link that is full both ways would pass its budget by about 1%, so `LinkLimitsTest` and `PathNightsTest` keep their looser figures.
An ordinary path draws a quarter of what is reserved. Reserving what the source's kernel counts would win that back, but the count comes after the packets, so the first second of a path that begins to reorder would pass the budget. It was not built.
