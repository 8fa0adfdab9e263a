# No host could join while the first scheduler's name did not resolve

**Found by** a model-run test of the operator's tools. The other two schedulers led, and were never asked.

**Cause.** `waves join` chose the address to listen on by the route to the first scheduler alone.

**Fix.** It takes the first to which it has a route.

**Test.** `JoinIT.aHostJoinsThoughTheFirstSchedulerHasNoAddress`.
