# Tenants that nothing measures can be crowded (open)

**Found by** a model-run review of the manual's limits. There are three forms:

- With no counters, migration takes half the budget, whatever tenants use.
- A leader whose counters are missing or stale takes half the last room, though tenants may have risen since.
- Counters cover one direction. Moves back keep to the room of the way out.

**Why it is not fixed.** Tenants at 0% and at 100% look the same to a leader with no counters, so the only room that is
always safe is none. The options:

- No room at all would stop every site that has no counters, and every night whose exporter fails, in mid-copy and with
  staged groups split. The budget is the operator's word on what migration may use.
- Refusing `evacuate` without counters unless forced moves the same guess to an option. It does nothing for counters
  that fail later.
- Making way when lanes see delay or loss protects tenants only after they have queued, and cannot tell them from a slow
  host. Lower-effort marking does that better, in the switch, and every migration packet has it.
- The way back needs a second set of counters, and a room for each direction in the planner. That was not built.

**Tests**, expected to fail: `RoomsTest.tenantsThatNoCountersShowKeepTheirShare` and
`LinkLimitsTest.aMoveBackTakesNoMoreThanOnAnyLinkThatNothingMeasures`.
