# Under KVM, a pre-copy that had caught up read the dirty log without rest

**Found by** a reading of QEMU. Not run under KVM.

**Cause.** QEMU reads the log whenever less than its threshold waits to be sent, and the agent holds a copy in that state until its switchover is ordered.

**Fix.** `Looks.restIfCaughtUp` sets the threshold to zero for half a second at a time. [The journal](../kvm.md#the-dirty-log) has the options, the figures and what remains.

**Tests.** `LooksTest`, and `RestingCopyIT`, which fails without the fix.
