# A hall fitted, and the night found no fast host for a busy group

**Found by** `bench/planner agreement`. In seed 1555 every plan had fast hosts for a staged group. The night blocked it
for a member on a port of 2.5 Gbps. In seed 3251 a VM that shared a window was sent to that port too.

**Cause.** My guess was that later plans gave the room away. They did not. Before a unit that is throttled or staged
starts, the dispatcher tries faster hosts for it, and makes room by sending any other VM anywhere: a mate, or a VM with
a window. If the trial made the unit worse, the hosts were put back, but the trial's verdict stood.

**Fix.** A unit that can cross where it is keeps that verdict if the trial fails. Its trial sends no VM to a slower host
and moves none that has a window. One that cannot cross may still move any.

**Tests.** `AgreementTest.aBusyGroupGetsTheFastHostsThatThePlanHadForIt` and
`noVmLosesTheHostThatItsWindowNeedsToOneThatCouldCrossWithoutIt`.

**Cost.** In a full hall, a guest that has become busy may be throttled where it would have displaced another.
