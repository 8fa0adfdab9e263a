# Tenants' load is taken for chatter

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

**What that left.** Tenants that rise while crossings leave no quiet span give the same counts as chatter. That is every large night whose
tenants rise, and the chart was wrong until lone commits showed it, by up to 28 Gbps above.

**The rest of the fix.** One figure had served two purposes, and is now two. What moves leave room for is still all that may be chatter, so the
guard holds where samples watch the wrong port. What is called chatter, in status, charts and plans, is what the samples show, if every host gives them.
A rise that they lack counts only once lone commits have shown it. Taking the guard from the samples too was the cap above, which filled a link.

With tenants that rise by 16 Gbps in 40 s under small guests, the chart had 15 to 17 Gbps of chatter, and now has under 1
(`RoomNightsTest.tenantsThatRiseWhileVmsCrossAreNotChartedAsChatterInAHallThatIsSampled`).

Without samples from every host nothing can tell the two apart, and status now says so. Such a night can still stop, which is among the promises'
assumptions. A test had asked the counters alone to find no chatter in the very counts in which another test asks them to find it. It was removed.

**Also tried:** the lone commits with no samples at all, so that any stopped night tries one more move, and three quiet ones give the load back. Where the chatter is real, that
move spends the reserve that the night needs to go on. One of three such halls, which had stopped and was then told who talks to whom, ended with 18 of 96 VMs moved instead of all. It was dropped.

**Why the rest has no fix.** Take one night in which each crossing adds chatter, and another in which tenants rise by the same amounts at the same moments. With no samples the
leader hears the same in both, so it does the same in both. In the first it must stop before the links are full. `RoomNightsTest.norDoTheyStopOneThatIsNot` is expected to fail.
