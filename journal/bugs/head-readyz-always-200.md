# `HEAD /readyz` answered 200 with no leader

**Found by** a model-run test of the API. A load balancer that checks with HEAD kept a cluster with no leader.

**Cause.** Javalin answers HEAD for any GET route with 200, and runs no handler.

**Fix.** HEAD runs the same handler, with the same access check. The stream of events refuses it.

**Test.** `ApiIT.headAnswersAsGetWould`.

**Cost.** None.
