# A `stream_gbps` that no stream reached halved a host's rate

**Found by** `bench/real-rates`. With 45 in the files, four guests fell from 35 Gbps to about 15.

**Cause.** One stream was leased the whole host and fell short, so the host was limited to what that stream carried. Each step up went to the same stream, and failed.

**Fix.** [Two tries](../two-pumps.md#a-ceiling-for-each-stream-which-was-not-kept) guessed whose limit it was, and were undone. Now the leader tries it out. A host that is limited to about what the fastest stream has
carried gets twice that for 3 s, with every stream held to that rate. If it carries a fifth more, the ceiling stays for two minutes and the host's limit goes. If not, it is a slow host as before.
No ceiling is under 10 Gbps, so files with a `stream_gbps` of up to 11.7 never meet any of this.

Twelve guests of 48 GiB, whose streams carry 10 Gbps, in simulated seconds:

| `stream_gbps` | one host | six hosts |
| --- | --- | --- |
| 10, which is true | 210 | 185 |
| 20 | 213 | 192 |
| 45 | 217 | 197 |

At first 20 still took 358 s. The host was cut to 15, which one stream could not fill, and passed for a lossy path. Such a cut now leads to the trial too. It was not measured at real rates, which need idle cores.

**Tests.** `LinkLimitsTest.aStreamRateThatNoStreamReaches…` and `aHostThatCarriesOverTenGbps…`.

**Cost.** A host that is truly that slow is named about 5 s later.
