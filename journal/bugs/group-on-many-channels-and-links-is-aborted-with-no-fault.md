# A group on nine channels and four links was aborted with no fault, and its source's agent grew past 1 GiB

**Found by** a model-run test of b41f9d86 on real processes.

**Fault.** A group of 16 small guests moved between two hosts over four links of 0.5 Gbps, with `stream_gbps: 100`. Hundreds of lanes failed with "the allowance is too small for the TLS handshake", and the group was aborted in 5 of 5 runs.
The source's agent reached 1.0 to 2.8 GiB. On one channel the group moved in 9 to 13 s, with 0.2 GiB.

**Cause.** Each new lane dialled nine connections at once, on an allowance [for one](many-channels-never-resume-after-a-short-outage.md), or for none while it had no rate. A dial that failed was repeated five times a second,
and each took 51 KiB outside the heap, which only a collection frees. The group also needed 576 connections, and a destination accepted 512.

**Fix.** A connection is dialled only when its lane has a rate and the allowance holds its handshake. The destination's limit of 512 now counts only connections that have yet to name an admitted stream.
Links this slow now [give a guest one channel](several-channels-overrun-the-pause-on-a-slow-link.md).

**Result.** With the first two changes alone, on nine channels and six cores, the source's agent reached 0.4 GiB in both of two runs. The group moved in 42 s in one. In the other, beside a build, it needed a second switchover.
So nine channels remain slower than one for small members of a group. That was not measured on links that are fast enough to be given nine.

**Tests.** `FastStreamTest.everyChannelOpensAndResumesUnderTheLeastAllowance` and `ChannelCountTest`.
