# QEMU refuses a `cont` just after a `stop`, in a copy that may be throttled

It is what is left of [an earlier bug](brief-stop-in-copy-leaves-guest-paused.md).

**Found by** a model-run test that gave `cont` 0.1 to 0.3 s after `stop`, on a busy guest with a qcow2 disk.

**Seen.** "Migration is not finalized yet", and the guest stayed paused. After 0.6 s, or with a raw disk, `cont` worked.

**Cause,** by reading. Such a copy always counts as near its end, so QEMU begins a final copy at the stop. The agent breaks
that only after it has probed the storage, and QEMU answers late in a final copy.

**Fix.** With `pause-before-switchover` QEMU waits before it gives the disks up, so the agent cancels at once and probes
nothing. A `cont` 0.1 s after the `stop` worked, with real agents and a busy Linux guest under emulation.

**Left.** QEMU still refuses a `cont` between its own stop and the agent's cancel. The caller gets an error, and can repeat it.
No way to close that is known, by the source of 8.2, 10.0 and 11.2. `cont` is refused in the state `finish-migrate`. QEMU enters
that as soon as a stopped guest has nothing left to send, whatever the hold and the threshold, and before any client hears of it.
A bitmap that never drains would keep something left, but from 9.0 to 11.0 it also ends the looks for dirty pages. And QEMU tells
no other monitor of a refused command, so the agent cannot repeat it.

**Tried** on QEMU 10.0.2 through its monitor, in a held copy of an idle guest.

| option | from `stop` until `cont` is refused |
| --- | --- |
| as it is | 6 ms |
| a `downtime-limit` of 0 | 4 ms |
| a stream that is read at only 20 kB/s | 28 ms |
| a bitmap on an empty node of 1 PiB | Not within 8 s, and `cont` worked. But QEMU refused to remove the bitmap, so the agent's own stop would wait as long. |

**Test.** `QemuHazardsIT.aBriefStopInACopyThatMayBeThrottledIsUndone`.
`aContIsObeyedBeforeTheAgentHasHeardOfTheStop` is expected to fail. It shows the refusal in a copy that cannot be throttled too.
