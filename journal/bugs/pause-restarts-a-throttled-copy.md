# `pause` does not hold a copy that can be throttled

**Found by** reading the manual, which promised in one place that `pause` holds every copy where it is, and denied it in another.

**Cause.** QEMU freezes a guest whose copy stalls while it can be throttled, so [the watchdog](../throttle-timer.md) cancels that copy. It begins again after `resume`.

**Open.** The copy lasts only if it keeps sending, which a pause forbids, and QEMU cannot turn its throttle off in mid-copy. Only what was copied is lost.

**Test.** None is expected to fail. The simulator does not model the cancel, and the tests on real QEMU require it, for the guest's sake.
