# An outage can hide a surge behind cached counters (partly fixed)

**Found by** a model-run review of the journal. If a link is down for most of one refresh period, and up at both its
ends, the mean of that period is thin and the speed never shows why. A surge that began just before it was seen one
period late.

**Cause.** A mean was taken for the tenants' rate, though they could send for only a part of its span.

**Fix.** The leader keeps the times in which some lane of a link waited and none was answered (`Outages`). A span of over
3.25 s is divided by the share of it that is left, a tenth at least. Shorter periods are within the promise anyway.

Simulated nights of 96 VMs had counters of 10 s, and tenants that rose from 8 to 36 of 40 Gbps. The link went down 1, 3 or
5 s later, for 3, 5, 7 or 9 s, at ten phases of the period.

| | nights that broke `tenants`, of 120 | mean GB past the room | mean night |
| --- | ---: | ---: | ---: |
| before | 5 | 15.9 | 194.3 s |
| after | 0 | 12.6 | 195.4 s |

**Test.** `RoomNightsTest.anOutageOfMostOfAReadingDoesNotHideASurge`.

**Cost.** If every lane of a link stalls for another reason, such as a cut of migration's own path, its tenants are
overrated for two readings.

**Still open.** An outage that this leader's lanes did not meet, as when nothing was being sent. The counters then read
exactly as steady tenants on a sound link do, and the leader has no other witness. To fear it in every reading would
multiply all tenants by ten, and shut most links for good. `RoomsTest.aSurgeIsSeenThoughAnOutageThinsItsFirstReading` is
expected to fail.
