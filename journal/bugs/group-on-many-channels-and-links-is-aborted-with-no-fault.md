# A group on nine channels and four links is aborted with no fault, and its source's agent grows past 1 GiB

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** A declared group of 16 small guests moves between two hosts over four links, with `stream_gbps: 100`. Nothing fails. Expected: it moves, as it does in 9 to 13 s with `stream_gbps: 10` (2 of 2).
Got: hundreds of lanes fail with "the allowance is too small for the TLS handshake", and the whole group is aborted, mostly as "the path to b1 has gone quiet" (5 of 5).
The source's agent reached 1.0 to 2.8 GiB, against 0.2 on one channel. Once a destination's QEMU also hung, which blocked the group.
All runs were on five cores, and a lack of CPU probably plays a part. Groups of 4 or 6 on nine channels moved, as did 10 on six, and 16 on four.

**Promise.** A copy is given up only if it is stuck, and waits and goes on otherwise. An agent's buffers take up to 200 MiB and a few MiB for each move. The reason in status is false.

**Cause.** `Router` moves rates between a member's lanes, and each new lane dials nine connections at once, on an allowance that is sized for one or none (`Lane.openStrands`, `Tuning.idleAllowanceBytes`).
One late handshake has `Receipts.watchAnswers` close the whole lane. After 3 s the copy is cut to a trickle, on which it can never open again, as in `many-channels-never-resume-after-a-short-outage`.
The memory was not traced. `TlsChannel.Scratch` takes direct buffers for each dial and each pump, which `Collector` does not count.

**Right.** The group moves within the stated memory. A lane's allowance, and the time that it has to open, allow for its channels.

**Test.** `checks/known/run stalls/group-on-many-channels-and-links-is-aborted-with-no-fault`, which is expected to fail.
