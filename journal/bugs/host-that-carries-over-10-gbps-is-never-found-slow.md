# A host that carried 11 of its 25 Gbps was not found slow

**Found by** a model-run test of the fixes to forecasts and rates.

**How it showed.** Its one busy guest took 65 s in place of 21, the deadline was missed, and no host was named.

**Cause.** A shortfall at 10 Gbps or more was taken for the streams' own limit. The guest, it seems, was then judged to converge, and throttled late. The ceiling for streams brought it in.

**Fix.** [That ceiling was undone](../two-pumps.md#one-ceiling-for-all-streams-which-was-not-kept-either), and the simulated night takes 19 s again. On real processes and crowded cores the case then passed in only one run of three, and abb7adee failed its one run too. That is untraced.

**Test.** `LinkLimitsTest.aHostThatCarriesOverTenGbpsIsStillFoundSlow`.

**Cost.** A `stream_gbps` that was too high again cost a host much of its rate, until [a later fix](high-stream-rate-halves-a-hosts-rate.md).
