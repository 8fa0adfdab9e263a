# A reboot of most schedulers stops a large hall for half a minute or more

**Fixed in part.** Found by a model-run test of [the whole hall on separate machines](../runs/whole-hall.md#with-faults), with 990 agents and two cores for each scheduler.

**What happens.** Each of eleven power losses on all five schedulers lasted 6 s, and left 40 to 58 s of the next minute's budget unused. Away from faults that run used only 70% of its budget,
and against that rate a loss cost 31 to 57 s. At e34bb8d it cost 11 to 15 s.
One loss caught a guest stopped. That guest ran 8.8 s after the last scheduler had been started, which **broke `one-host`**, since the audit allows 5 s. At e34bb8d it took 2.8 s.

**Cause.** A reboot now begins an [era](../eras.md), because nothing tells it from a restore. Every agent dials all five schedulers, hears of the era, starts over, and so drops all five connections and dials again.
The leader then logs a join and a reconciliation for each of 990 hosts, among twice as many handshakes as before. The last agent joined 28 to 44 s after the start. Until then the leader's turns take hundreds
of milliseconds, so it stops no guest and finishes no migration. The stopped guest waited 5.0 s for the election, and 3.8 s more for its agents to start over and the leader to rule.

The two runs had different machines, and a tenth of the later schedulers' time was stolen, so not all of the difference need be the era's.

**Fix.** An agent starts over at once, on the connections that it has. A handshake costs a fraction of what it did, and a restarted leader no longer stays in the interpreter.
[The journal of recovery](../recovery.md) has each step, and what is left. Every agent still joins anew, since a restored log may use its incarnation's number again.

**Tests.** `AgentTest.joinsANewEraOverTheConnectionThatItHas`, `AgentLinesTest.soDoesTheJoinOfAHostThatDialledWithAStoppedGuest` and `VerifiedChainsTest`. `bench/ten-times --recovery` times it.
