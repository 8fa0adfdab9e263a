# A seed that began during a memory dump crashed the guest

**Found by** a model-run test of an administrator's acts under libvirt. With `virsh dump` in a loop, QEMU aborted in 2 runs of 6, on an
assertion that nothing writes to an inactive node.

**Cause.** To mark a disk's last block, the agent added an empty node and wrote to it with the monitor's `qemu-io`. Any migration to a file
(a dump, a save, a snapshot with memory) makes every node inactive as it ends. QEMU 10 lets `qemu-io` open such a node, and aborts at the write.

**Fix.** The write goes through QEMU's NBD server, which tests the node and writes in one step (`Exports.writeLastByte`). To ask for the node's state first
would only have narrowed the race. A QEMU that knows no `allow-inactive` keeps the monitor's write. It should refuse that the permission, and a
writable export would fail its dump; no such QEMU was at hand to try. The agent makes no other write through the monitor.

**Test.** `OwnersActsIT.aDumpThatEndsAtAnyStepOfASeedsStartHarmsNoGuestAndIsNamed` makes the nodes inactive after each call in turn.

**Cost.** Four more monitor calls for each disk, when a stream begins with no checkpoint.
