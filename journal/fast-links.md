# A link of 28 Gbps, and a long one

## The problem

`bench/full-link --guests 24 --gib 2 --budget 28 --stream 10` had taken 1.22 times its limit of 14.7 s, and 1.56 with `--rtt 30`, in [single runs](where-the-time-goes.md#the-third-table). The aims were 1.10 and 1.20. **Both are missed.**

## Where the time goes

Each cell has three runs of 41ef6622, in turn on 32 idle cores whose memory had been used before. No attempt was aborted, and at most 0.2 cores were stolen.

| % of the limit | `--stream 10` | `--stream 7.2` | `--rtt 30`: `--stream 10` | `--stream 7.2` |
| --- | --- | --- | --- | --- |
| time over the limit | 1.212, 1.163, 1.144 | 1.147, 1.156, 1.125 | 1.298, 1.294, 1.306 | 1.212, 1.232, 1.221 |
| before the first lease | 3.7, 2.6, 2.4 | 3.8, 2.6, 2.6 | 2.6, 2.5, 2.7 | 2.4, 2.9, 2.6 |
| kept back for bytes in flight | 3.6, 3.1, 2.1 | 1.6, 2.1, 1.9 | 6.6, 8.4, 7.3 | 6.2, 6.7, 6.2 |
| waiting to change hands | 1.3, 0.7, 0.5 | 0.8, 0.4, 0.5 | 1.7, 1.5, 1.8 | 0.7, 1.8, 1.5 |
| leased and unused: the first 5 s | 4.8, 4.0, 3.4 | 3.9, 3.6, 2.8 | 6.4, 5.8, 6.2 | 4.6, 5.0, 4.9 |
| leased and unused: within 0.1 s of a stop | 4.2, 3.3, 3.6 | 2.3, 2.3, 2.3 | 4.3, 4.2, 4.2 | 2.9, 3.2, 3.0 |
| leased and unused: otherwise | 2.1, 0.9, 0.8 | 0.6, 0.6, 0.4 | 6.0, 4.9, 6.4 | 2.0, 2.0, 1.9 |
| the tail | 0.6, 0.5, 0.4 | 0.5, 2.6, 0.6 | 0.8, 0.8, 0.8 | 0.9, 0.8, 1.1 |
| the median margin, ms | 22, 22, 17 | 12, 19, 16 | 22, 29, 22 | 20, 22, 22 |
| cores computing | 15 to 16 | 16 to 17 | 19 | 20 to 21 |

These figures are lower than the earlier ones, but **that is no gain of the code.** Nothing that bears on them had changed but the deletion of preallocation. The run that gave 1.56 had 3.3 cores stolen.

## What stands in the way

- **The start takes about 1 s,** which is 6 to 9% of so short a run. The leader plans, the first QEMUs start, and every agent runs cold code, also in its first switchover. A night pays that once.
- **Each handover idles its rate for 50 to 90 ms.** In a trace at 4 Gbps on six cores, a quiet guest's stream ran dry about 10 ms before the order to stop. QEMU then took 16 to 38 ms to stop, and the next stream flowed 25 to 60 ms after that.
  Here a move lasts 1.7 s. One of 15 s would lose a ninth as much.
- **The promise needs 3% at 30 ms,** and stalls of the hosts and of the relay widen the margin by 2 to 3% more.
- **At 30 ms a stream of 10 Gbps has little speed to catch up with.** Four streams of 7.2 in place of three gain 0.08 there, and about 0.02 with no round trip, which is within the noise.

| option | verdict |
| --- | --- |
| lease streams less than `stream_gbps` when they fall a little short | Not built. The table bounds its gain. The existing ceiling on streams would also slow busy guests, which need their whole rate to converge, and a longer copy resends more. |
| hand the rate on at the order to stop, when the final copy looks small | Not timed. On paper it saves QEMU's time to stop, 1 to 2% here. But a final copy that was underestimated would take eight times as long. |
| blame the benchmark's relay | A wrong guess. Alone, it passed 14 Gbps on one connection at 30 ms. |
| preallocation | [It gained nothing](one-path.md#page-faults), and is deleted. |
