# Counters that stuck while nothing migrated gave the next move the whole budget

**Found by** a model-run review of the fix for a stuck exporter.

**Cause.** Counters that stand still are an idle link's until they fail to count migration. That took about a second, or
a cached counter's period, at the full budget.

**Fix.** While they stand still, no more is leased than if they were stuck: half the room that they last showed, and at
least 2% of the link, so that they can be tried. Plans still see the whole room. Otherwise a link whose tenants have
really left might never be given the move that proves it.

Two cases are left out. The counters never count a move back, so it would stay on trial for good. And counters that have
never counted anything but migration have no tenants to lose sight of. An exporter that has only ever said 0 looks like
that, and is still found out a second after the first move starts. With the trial there too, every night on an empty link
started differently, and a test that holds one seed's pause under 50 ms failed. It is over that on 2 seeds of 10 without
the trial, and on 1 with it.

**Tests.** `LinkLimitsTest.aMoveOnALinkWhoseCountersStandStillStartsAtHalfTheRoom`,
`RoomsTest.countersThatStandStillWhileNothingMovesAreTriedOnHalfTheRoomThatTheyLastShowed` and
`LeasesTest.noMoreIsLeasedThanALinkOnTrialMayHave`.

**Cost.** On a shared link that carries nothing at all, a move starts at half its rate for one reading.
