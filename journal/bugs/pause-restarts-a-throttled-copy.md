# `pause` does not hold a copy that can be throttled

**Found by** reading the manual, which promised in one place that `pause` holds every copy where it is, and denied it in another.

**Cause.** QEMU freezes a guest whose copy stalls while it can be throttled, so [the watchdog](../throttle-timer.md) cancels that copy. It begins again after `resume`.

**Open.** The copy lasts only if it keeps sending, which a pause forbids, and QEMU cannot turn its throttle off in mid-copy. Only what was copied is lost.

**Tried,** on QEMU 10.0.2 with an emulated guest under a throttle of 50%:

| way to hold it | outcome |
| --- | --- |
| turn `auto-converge` off | QEMU refuses during a migration. |
| `migrate-pause` | QEMU refuses outside post-copy. |
| a `max-bandwidth` of 10 bytes a second, with the agent keeping the trickle | QEMU still wrote 1.3 MB/s. That fills a stream's window in 13 s, and an hour's pause would need 4.7 GB for each guest. |
| `max-cpu-throttle` of 1 beside that | The guest stayed at 50% for over 9 s, since QEMU changes its throttle only at a look. |

By QEMU's source, a stall in the first pass alone may be harmless. That was not built: the watchdog, the relay and the kernel's timer would all have to know of the second look before it happens,
and a mistake freezes a guest.

**Test.** `QemuDriverIT.aCopyThatMayBeThrottledCanBeHeld` is expected to fail.
