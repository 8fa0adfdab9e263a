# A cached port that stuck between two refreshes gave its tenants' room to migration

**Found by** a model-run test of the links. On a trunk of three ports, cached for 3 s, one count stuck just after a
refresh. Migration kept 1.7 Gbps where tenants left 0.8.

**Cause.** The port's last change was a thin one, and its rate stood for two periods. The sum was dated by the ports' mean
end, so the others' next refresh made it a second fresh reading. That pushed the last true one out of the peak, just
before the port came into doubt.

**Fix.** A sum is no newer than a port whose refresh is due (`LinkPorts.isDue`). The thin rate counts for one period at
most, in which the higher reading before it still holds.

**Test.** `CountersTest.theThinLastRateOfAPortThatSticksIsNotRenewedByTheOthers`.

**Cost.** While one port is due, the others' new counts wait for it, or for it to come into doubt. Between sound ports that
is a quarter of a second or so.
