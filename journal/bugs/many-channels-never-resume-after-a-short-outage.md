# A copy on six or more channels never went on after a short outage, and was thrown away

**Found by** a model-run test of b41f9d86 on real processes.

**Fault.** A guest had five or more multifd channels, and its link was dead for 6 s in the middle of the pre-copy. The copy then sent 35 kB in 25 s, and was aborted after 40 s as "the path has gone quiet". It showed in 7 of 7 outages.

**Cause.** The leader cuts a stuck copy to a trickle, whose allowance of 4 KiB is sized for one TLS handshake. The lane dialled all its channels at once. Nothing of a handshake is answered until its end, so they spent the allowance and none could finish.

**Fix.** A lane runs only as many handshakes at once as its allowance holds, in order (`Handshakes`). On a full lease that is all of them, as before. The open channels send nothing while a handshake waits for tokens, and
the time spent behind handshakes that succeed does not count as a stall. Sizing the least allowance by the channels was not built: agents would then still fail under a leader of b41f9d86.

**Result.** The same copy, on nine channels, arrived 4 s after the outage, in its first attempt.

**Cost.** On a trickle, nine channels need nine handshakes' round trips.

**Test.** `FastStreamTest.everyChannelOpensAndResumesUnderTheLeastAllowance`.
