# A trunk's port with no count read as free

**Found by** a model-run test of the links. With one of two ports at `NaN`, migration took 5.5 Gbps where tenants left
1.5.

**Cause.** Speeds and octets were added up apart, so the capacity was both ports' and the load one's.

**Fix.** `LinkPorts` gives no whole reading while a port with a speed has no count, or while fewer ports are busy than have
been at this capacity. The link then gets half its last room, and a warning.

**Test.** `CountersTest.aBusyPortWithNoCountOrAStuckOneLeavesItsLinkUnknown` and
`PrometheusCountersTest.aPortWithASpeedAndNoCountLeavesItsLinkUnknown`.

**Cost.** A trunk of which one busy port falls wholly silent, with its speed unchanged, has half its room until that
port counts again.
