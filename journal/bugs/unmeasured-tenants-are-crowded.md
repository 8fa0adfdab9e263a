# Tenants that nothing measures can be crowded

**Found by** a model-run review of the manual's limits. There are four forms:

- With no counters, migration takes half the budget, whatever tenants use.
- A leader whose counters are missing or stale takes half the last room, though tenants may have risen since.
- Counters cover one direction. Moves back keep to the room of the way out.
- A trunk's port has had no count since the scheduler started, and only the whole link has a speed.

The third is fixed, [below](#the-way-back). The others are an assumption of the promise.

**Why those cannot be fixed.** Tenants at 0% and at 100% look the same to a leader with no counters, so the only room that is
always safe is none. The options:

- No room at all would stop every site that has no counters, and every night whose exporter fails, in mid-copy and with
  staged groups split. The budget is the operator's word on what migration may use.
- Refusing `evacuate` without counters unless forced moves the same guess to an option. It does nothing for counters
  that fail later.
- Making way when lanes see delay or loss was measured, and fails; see below.
- Half the budget on the way back was in the product, and was [undone](return-runs-at-half-rate.md): 24 GiB took 58 s
  against 34 s, and tenants that use over 65% of that direction are still crowded.
- The way back could be measured by a second set of counters, with a room for each direction. That is a new input, which
  helps no site until it is set up. It was built in the end.

**Can migration feel the tenants?** A link of 20 Mbit/s was shaped by Linux in a network namespace. Paced UDP stood for
migration, at half of a 70% budget, and for tenants. Each figure is one run of 3 s: the share delivered, and the median delay.

| queue | tenants offer | migration | tenants |
| --- | ---: | --- | --- |
| one for all (`tbf`) | 10% | 100%, 0.1 ms | 100%, 0.1 ms |
| | 80% | 88%, 26 ms | 88%, 26 ms |
| a class each, of equal weight (`htb`) | 10% | 100%, 0.1 ms | 100%, 0.2 ms |
| | 80% | 100%, 0.1 ms | 82%, 30 ms |
| | 95% | 100%, 0.1 ms | 69%, 30 ms |

With one queue, migration feels tenants only once it is hurting them. With a class each it sees the same at 10% as at 95%,
while they lose a third of their packets. No rule on what lanes see can therefore keep the promise. The switch can, by the
lower-effort mark that every migration packet has.

`RoomsTest.tenantsThatNoCountersShowKeepTheirShare` is expected to fail, and shows that assumption.

## The way back

Every switch counts both directions, so the schedulers now read both. Each link has a room for each, by the same rules.

| choice | the other option, and why not |
| --- | --- |
| The way in has metrics of its own. | A label on the same metrics: series of one link add up, so an older scheduler would add both directions. |
| Moves back have a share of the link's limit, which the router and the allocator both hold. | The lesser room for the whole link, while any move goes back: one move into a full direction would stop the night. |
| That share is at most 1. | A second limit: both directions draw on one budget, and moves back are few, except in a `return`, which swaps the two. |
| With no counters of the way in, it gets half the room of the way out, and status says how to mend that. | The whole room, as before: it was the one case in which nothing measured and nothing was held back. |

The last is [what was undone once](return-runs-at-half-rate.md). Then it blamed sound counters and had no remedy. Now a `return` runs at full rate once one more
counter is exported. A split group's way back is timed on its own room.

**Tests.** `LinkLimitsTest.aReturnKeepsToTheRoomOfItsOwnDirection`, `tenantsOnTheWayBackSlowOnlyTheMovesThatGoBack`,
`aMoveBackTakesNoMoreThanOnAnyLinkThatNothingMeasures` and `aMoveBackIsBlockedOnceItsWayHasLongHadNoRoom`.

**Cost.** Twice the readings, and one more query a second to Prometheus, or two where it has the series.
