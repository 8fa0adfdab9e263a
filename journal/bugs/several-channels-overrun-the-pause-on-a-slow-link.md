# On a slow link, a calm guest with several channels is stopped and resumed again and again

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** Two hosts have fast ports, `stream_gbps` is 80, and their link has only 0.03 Gbps. A guest of 16 MiB that writes 0.4 MB/s is drained, with a limit of 300 ms. Nothing fails.
Expected: one switchover, after 13 MiB, as with `stream_gbps: 10` (2 of 2). Got: four or more switchovers are given up, each after a whole new copy, and about 100 MiB is sent (3 of 3).
With `stream_gbps: 25` the drain took six attempts. An evacuation over 0.1 Gbps took two or three. Every pause kept its limit, and a guest that was left to it did arrive.

**Promise.** A guest is stopped when its lease covers its final copy (`docs/architecture.md`), and the bytes sent do not balloon (the brief). The known issues name other causes of a second pause, but not this one.

**Cause.** `Limits.sideChannels` looks at the ports, and not at the link. By reading: `Rounds.read` does not see the packets that QEMU has handed to its channels, and each channel's socket stays full of empty syncs.
So the final copy is longer than the leader expects. A drain gives a later attempt no more time, which is known.

**Right.** The guest moves at its first or second switchover. For example, count the links' budget in the number of channels, or give a guest one channel after such an overrun.

**Test.** `checks/known/run stalls/several-channels-overrun-the-pause-on-a-slow-link`, which is expected to fail.
