# On a slow link, a calm guest with several channels was stopped and resumed again and again

**Found by** a model-run test of b41f9d86 on real processes.

**Fault.** Two hosts had fast ports, `stream_gbps` was 80, and their link had 0.03 Gbps. A guest of 16 MiB had four or more switchovers given up, each after a whole new copy (3 of 3). On one channel it moved at the first.

**Cause.** `Limits.sideChannels` looked at the ports, and not at the links. By reading, QEMU does not count the packets that it has handed to its channels as left to send, so the final copy was longer than the leader expected.

**Fix.** A guest gets no more channels than four times the links' room at its admission would need. The room counts, and not the budget, since tenants slow a link just as well.
The factor allows for a room that is halved by doubt, and for memory that compresses. Eight channels then hold about 2 ms of the room that earns them.

**Cost.** A guest that is admitted while the room is 3 Gbps or less keeps one channel, about 15 Gbps, even if the room then grows. A guest keeps its channels if the room collapses later. It may then overrun once, and its next attempt has one.

**Test.** `ChannelCountTest`.
