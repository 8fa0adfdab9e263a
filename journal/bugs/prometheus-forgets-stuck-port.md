# Behind Prometheus a stuck port looked idle after five minutes

**Found by** a model-run test of the links. Migration then took 6.8 Gbps where tenants left 5.

**Cause.** Each query builds a port's history afresh. Once its last change had left the range, it looked like a port on
standby.

**Fix.** `BusyPort` remembers each port that was busy when it last counted. While it stands still and another counts,
the link's reading is partial, whatever the other ports' speeds do and however old its last change is.

**Test.** `PrometheusCountersTest.aStuckPortStaysInDoubtOnceItsLastChangeHasLeftTheRange`.

**Cost.** None. A scheduler that first looks later has [another rule](long-stuck-port-passes-for-idle.md).
