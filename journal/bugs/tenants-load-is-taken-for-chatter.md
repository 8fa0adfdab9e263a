# Tenants' load is taken for chatter (partly fixed)

**Found by** a model-run review of the journal. A rise on all links, or on the only one, was charted as chatter if it
came in small steps while VMs crossed. That can slow or stop a night.

**Cause.** Every change in the load at a crossing was chatter, unless it was unusually large.

**Fix, in part.** There are two rules:

- A rise that goes on between crossings is the tenants'. The least rise of the last five such spans is taken off each
  step (`TenantDrift`). Noise seldom rises five times in a row, so real chatter is not thinned.
- Where every host with VMs left gives flow samples, chatter that they lack must be borne out by lone commits. A night
  that it has stopped for a minute tries one more, also with live counters or under a new leader. After three quiet ones
  that load is the tenants' again.

**What was measured.** Simulated nights of 96 VMs on 40 Gbps. In the first two, tenants rise by 1 Gbps every 4 s, from 8 to
38, and the VMs hardly talk. In the last two they talk heavily, and few hosts give samples. The middle design capped the
unlisted chatter by what any samples could have missed.

| night | before | samples as a cap | samples and lone commits |
| --- | --- | --- | --- |
| rising tenants, live counters | 29 VMs left after 1,500 s | empty in 698 s | empty in 698 s |
| the same, counters of 3 s | stops with 39 left | 15 left after 1,500 s, on 0.8 Gbps | empties in about 2,500 s |
| samples from one host in 8 | charts 18.9 Gbps, which is true | charts 4.2 | charts 18.9 |
| from one in 32 | stops at a load of 37.0 Gbps | fills the link to 39.7 | stops at 37.0 |

The cap was dropped, since it switches the guard off wherever samples miss traffic. They can on every host too, by
watching the wrong port or by being means over half an hour.

**Tests.** `ChatterMeterTest.tenantsThatRiseSteadilyAreNotChatter` and
`RoomNightsTest.tenantsThatAreTakenForChatterDoNotStopANightThatIsSampled`.

**Cost.** Where samples from every host do miss real chatter, each leader of a stopped night moves one more VM.

**Still open.** Tenants that rise only at crossings, or while crossings leave no quiet span, give the same counts as
chatter, so no rule on counters can tell them apart at the time. The chart is wrong until lone commits show it: by up to
28 Gbps above. With no samples such a night can still stop. `tenantsThatRiseOnlyAtCrossingsAreNotChatter` is expected to
fail.
