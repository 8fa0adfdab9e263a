# Tenants' load is taken for chatter (partly fixed)

**Found by** a model-run review of the journal. A rise on all links, or on the only one, was charted as chatter if it
came in small steps while VMs crossed. That can slow or stop a night.

**Cause.** Every change in the load at a crossing was chatter, unless it was unusually large.

**Fix, in part.** A rise that goes on between crossings is the tenants'. The least rise of the last five such spans is
taken off each step (`TenantDrift`). Noise seldom rises five times in a row, so real chatter is not thinned.

**Test.** `ChatterMeterTest.tenantsThatRiseSteadilyAreNotChatter`.

**Still open.** Tenants that rise only at crossings, or while crossings leave no quiet span, give the same counts as
chatter. No rule on counters can tell them apart at the time. Lone commits find it out later, before a night is stopped
for good. Flow samples could, but they are means over half an hour, and may miss hosts. The test
`tenantsThatRiseOnlyAtCrossingsAreNotChatter` is expected to fail.
