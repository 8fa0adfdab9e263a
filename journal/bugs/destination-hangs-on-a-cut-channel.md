# A destination's QEMU hung for good when a side channel ended within its first bytes

**Found by** a model-run test of [a group on many channels](group-on-many-channels-and-links-is-aborted-with-no-fault.md), once in five runs. The QEMU answered no monitor a minute after the abort, and the group was blocked.

**Cause.** A frame can hold a single byte, and the agent connected a multifd channel to QEMU with whatever came first. QEMU's main loop peeks at four bytes of each new connection, and waits until it has them, even if the connection has ended.

**Fix.** `DestinationSocket` connects a channel only once it has the whole greeting of 64 bytes, which the main loop also reads. It costs nothing.

**Test.** `QemuDriverIT.aDestinationAnswersAfterASideChannelEndsWithinItsFirstBytes`.
