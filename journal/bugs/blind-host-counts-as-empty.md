# A source started a second copy while the host that ran the guest could not list it

**Found by** a model-run test of the libvirt driver. A source lost power in a switchover, and its guest was booted on another
host. The source came back while that host's libvirtd was restarting, and started the guest too.

**Cause.** The leader took a host with no answered listing for an empty one, though it had just shown the guest there.

**Fix.** It keeps each host's last answered listing. While a host that was last seen to hold the guest cannot list, and is
not declared off, no other is told to start it.

**Test.** `BelongingTest.aHostThatWasLastSeenToHoldItIsWaitedForUntilItIsDeclaredOff`.

**Cost.** Such a guest waits for that host. [A copy that this leader never saw](unseen-copy-is-started-again.md) is still missed.
