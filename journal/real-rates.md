# Streams at real rates, and on busy machines

`bench/real-rates` moves full QEMU guests with real agents, beside QEMU's own multifd with TLS, and compares every byte.
It replaced a benchmark that ran both ends of a stream in one warm JVM on a buffer. That one filled a 10 Gbps lease,
where real agents carried 3 to 9.6. All guests here were emulated.

## Four stalls

**A stream that fell short opened more connections.** Late answers widen the margin, and a lane had a connection for each
2.5 MiB of allowance. Successive moves had 7, 24 and 24 connections, and 8.4, 4.4 and 5.0 Gbps. The count now follows the
rate and the lane's quickest answer. The usual round trip would not do, since a standing queue raises it within
seconds. So a path that becomes longer in mid-stream gets no more connections until the next move. Three moves on four busy cores
then had 3 connections each, and 3.9, 5.3 and 7.6 Gbps, beside multifd's 9.6. Under a lease of 200 Gbps they still had 6 to 32,
so no more than 32 Gbps of a lease now counts.

**A lease far above the real rate stopped a guest too soon.** A stream was measured only while 0.1 s of its *lease* was left.
In the simulator, with hosts at 1% to 5% of their streams, four small halls had 14 to 157 aborts each, and now have none.
With real agents and a lease of 200 Gbps, five of eight attempts had been aborted. Now none of four was, with pauses of 26 to 57 ms.

| option | outcome |
| --- | --- |
| measure while 0.1 s of the last measured rate is left | Not built. After one stall, an idle guest's few pages would always look like plenty, and it would never stop. |
| trust each stream only with what it has carried | Not built. A move of under 0.2 s would idle its lease until it had been measured. |
| **trust it with the most that any stream has carried, until it falls short itself** | `ShownRate`. Simulated nights of 893 VMs did not change. |
| also lower the mark at which its source reports | It moved every night's timing for no gain. Only the stop waits for the lower mark, for 0.25 s at most. |

**Short stalls stranded hosts.** An agent that stalls loses a share of any lease. A step up reset the count of cuts, so
limits ratcheted down, and a cut could be taken from a sliver that the host happened to hold. With all agents, or each by
itself, frozen for 15% of the time, 8 of 56 simulated nights took 1.57 to 2.95 times as long as a calm one. A cut is now
undone unless it halves the share that is lost. The worst of the 56 is 1.52, and with no limits at all it is 1.49. Undoing
alone lifted the limit of a host that was truly slow, whose first short span was half over when it slowed. So two spans must
now agree before a cut.

**Overload fed itself.** No move is now admitted while more wait at the gate than it passes in a second, or than eight.
In the simulator, a slow log of 12 s left 37 moves open, and now leaves under 16. That costs about 2 s of such a night,
since the links idle where before they ran ahead. **It does not cure a machine that is far too small.** Here is
`kestrel-real` cut to 7 hosts, with `--shrink 32 --scale 512`, on four cores of a busy machine. Its floor is 6.2 s.

| | night, s | aborts |
| --- | --- | --- |
| before these four changes | 93, 75 | 29, 11 |
| with them | 46, 64 | 8, 16 |
| a later base, with all but this rule | 74 | 20 |
| that base, with it | 72, 73 | 25, 21 |
| also, moves far back in the queue report 4 times a second and not 20 | 98, 97 | 35, 29 |

So the rule by itself gained nothing here, and the second row may be luck. The last row was built ("Let moves far back at
a shut gate report only for their leases") and removed. In every run about 50 moves were open before the first could stop,
and next to nothing landed for 20 to 45 s. Meanwhile the links carried a tenth of their leases and the cores were full: half a core
for the leader, and a quarter for each source. Three of the six runs with the rule had one pause past its limit, of 304 to 357 ms,
and none of the three without it. [An admission window](admission-window.md) has replaced the rule.

## For the redesign

[Long frames](long-frames.md) tells what came of this. These are from a profile of the release, on eight cores.

- Sockets and TLS cost both agents 1.2 CPU seconds a GiB, or 0.9 with Corretto's native cipher and large buffers. They took
  3.7 to 10.5. About half was wake-ups, at nine packets and eleven sleeps a frame, and under a tenth was copies.
- One connection, that cipher, a fixed young generation, a 4 MiB buffer towards QEMU and a direct spool together took 2.2 to
  2.5. Alone, only fewer connections was a clear gain. Longer frames alone gained nothing.
- The [format](stream-records.md) already allows frames of 8 MiB and one answer to thousands of them. An answer also frees
  the allowance, though, so it must come within the margin.
- Each read of the source's hypervisor is one record, and one write at the destination. Larger reads save at both ends.
- Both ends still wake for each frame of each connection, and a held move pings on every lane.

And these were found on the way:

- The margin widens to 50 ms when hosts stall, though a bucket makes up 17 ms at most. That probably explains why agents
  that all lose 15% lengthen a simulated night by 29%, where 18% would be the least. A wider margin should be undone if it
  does not help, as a cut now is.
- Admission is held only once moves wait. To prevent the first burst, the number of open moves would have to start small
  and grow with commits, as the gate's window does.
- While admission is held the dispatcher still takes units off its queue, and a lab's progress line counted all 99 as moving.
- A QEMU that has caught up looks for dirty pages without rest, which under KVM holds its global lock. A threshold of 0
  between polls would stop the looks, though not the spin. It was [built later](kvm.md#the-dirty-log).
