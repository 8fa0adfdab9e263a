# A stuck port was forgotten when another flapped

**Found by** a model-run test of the links. Migration then took 6.9 Gbps where tenants left 4.

**Cause.** `LinkPorts` kept only a number of sound ports, and reset it at any change of speed.

**Fix.** `BusyPort` remembers each port that was busy when it last counted. While it stands still and another counts,
the link's reading is partial, whatever the other ports' speeds do and however old its last change is. Where only the
whole link has a speed, a port that stops as the link slows is taken to be down.

**Test.** `CountersTest.aStuckPortStaysInDoubtWhileAnotherFlapsAndUntilItCounts`.

**Cost.** A port that was busy, and comes back from an outage counting nothing at all, halves its link's room until it
counts.
