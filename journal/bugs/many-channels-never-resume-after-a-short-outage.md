# A copy on six or more channels never goes on after a short outage, and is thrown away

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** `stream_gbps` and the ports are above 40, so a guest has five or more multifd channels. Its link is dead for 6 s in the middle of the pre-copy. Expected: the copy goes on once the link is back.
Got: it sends 35 kB in the next 25 s. `waves why` says that "the path to b1 has gone quiet", though the link is sound. After 40 s the attempt is aborted, and the copy begins again from nothing.
It showed in 7 of 7 outages with `stream_gbps` of 50, 60, 80 and 100. With 10 or 40 the same copy ends within 5 s of the outage (5 of 5).

**Promise.** From `docs/architecture.md`: a stream that loses its lease or its connections waits, and later continues from where it was. The reason in status is also false.

**Cause.** `Delivery.mostBytesPerS` cuts a stuck copy to a trickle, whose allowance is `LEAST_REAL_ALLOWANCE_BYTES`, 4 KiB. That is sized for one TLS handshake, but `Lane.openStrands` dials all channels at once.
Each pays for its first message in `LaneConnection.pay`, and nothing is settled until an opening is answered. So the allowance is spent, and none can finish.
`Receipts.watchAnswers` then finds the lane stalled and closes it, and the same happens again every 2.3 s.

**Right.** A lane opens under any lease that the leader grants. For example, dial one channel at a time, or size the least allowance by the attempt's channels.
`Router.shareTrickles`, and the small lease of a group's member that waits, have the same allowance.

**Test.** `checks/known/run stalls/many-channels-never-resume-after-a-short-outage`, which is expected to fail.
