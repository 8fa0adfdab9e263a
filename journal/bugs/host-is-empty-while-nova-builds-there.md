# A host was called empty while Nova built a server there

**Found by** reading, for a check in which Nova chooses a host just before it is disabled. Fetching an image can take minutes, and no hypervisor
lists the guest until then. The host could be called safe to power off meanwhile.

**Fix.** A host is reserved while the cloud has a task under way there for a guest that does not run. The inventory lags by 2 s, and Nova names a
server's host only once that host has taken the order, so the first moments of a build were still unseen.
Those are now covered by [Placement and the driver's guard](../nova-late-orders.md). `checks/nova late-claim` has Nova fall back on a spare host that has
meanwhile been called empty.

**Test.** `CloudRowsTest`. `checks/nova late-boot` sees such a late server leave with the rest.
