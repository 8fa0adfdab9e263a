# QEMU's multifd channels under one lease

## The problem

QEMU's one channel gives 20 to 25 Gbps at best, and the agents carried 12 to 18 of that. A large, busy guest needs more.
[One thread for a channel](one-thread-streams.md) is also cheapest when no channel has more than one thread's rate. That entry has the figures.

## The design

| question | chosen | the other way, and why not |
| --- | --- | --- |
| how channels cross | Each is an ordered sequence of its own, with its own window and connections. All share their lanes' buckets and allowances. | One sequence for all. QEMU stops reading a channel at a sync until the others have theirs, so a sync that lay behind another channel's pages would never arrive. |
| the format | A connection's opening ends in one more byte, its channel. | A new format would have parted old agents from new ones. |
| agreeing | The source offers a number in the postscript of its description, and the destination repeats it. An older agent does neither, so that move has one channel. | |
| how many | The leader logs the number with the admission: none up to 12 Gbps of `stream_gbps` or of the slower port, and then one for each 10 ([at first 6](one-path.md)), up to 8. | With the first order. The destination's QEMU must know before it listens, and that is often earlier. |
| the hold | It stays on the main channel, without whose last byte neither end can finish. | |

## Four hazards, all found by reading QEMU's source

**The held byte can stop everything.** The source keeps the main channel's latest byte back until the stop. If that byte ends the mark of a sync, the destination's channels wait for it, the source's
QEMU blocks on them, and so it never writes the next byte. `SourceSocket` lets such a byte go, since no stream ends in that mark.

**A destination waits under its global lock,** for a new connection's first bytes, and at each mark for the other channels' syncs. If they end between two packets, it waits for good. So `DestinationSocket`
connects a channel only with its first bytes, and holds each mark back until every channel has been given its sync. The main channel must connect early for the return path, so its magic is written ahead.

**A held guest floods its channels.** A QEMU that has caught up makes empty passes without rest, and each puts a sync of 1,344 bytes on every channel. A window of 16 MiB would hold 12,000 of them, for the destination
to work through in the pause. `MultifdSocket` rests for 1 ms after each. By that rule a held guest sends up to 1.3 MB/s on each channel, and about 90 syncs wait in QEMU's socket at the stop. Dropping
empty syncs would need all channels to agree on which, and was not built.

**libvirt resumes a suspended guest whose copy breaks.** So the keeper that outlives an agent now holds every channel, and drains the side ones. While the agent is frozen, a cancel does not reach a thread that is blocked on a
side channel, so the keeper follows it with QEMU's `yank`. No test covers that last step.

A fifth was found after it had landed. The bare driver left the capability on at the destination, where it would have spoilt a snapshot or a migration by hand. Settling now turns it off.

A model-run tester then found that no lab used the channels. The lab's tap passed on only a first connection, so each launch failed and the guest moved on one channel. The tap now passes all, and reads their pages for the audit.

The same tester found that a compressed move on several channels stalled at once, four times in four. Each channel read on until its batch was full, and so kept back the very bytes that the destination needed
before QEMU would give more. With side channels a batch is now one read.

## Guests that keep one channel

| guest | why |
| --- | --- |
| with a UEFI flash | Both agents follow the flash's pages in the main channel. The destination could read them from the packets instead. That was not built. |
| whose throttled copy has stood still | Until [the relay carried every channel](one-path.md#a-throttle-on-several-channels), any guest that needed a throttle lost an attempt and kept one channel. |
| with disks that move, or an index for references | Both travel among the pages of the main channel. |
| paused or asleep | Nothing outruns its copy. |
| under QEMU before 10.0, a machine type before 8.1, or not on x86 | Syncs are placed otherwise, or packets have another size. |
| whose launch with several channels has failed | A confined QEMU may be unable to dial the socket itself. |

The planner does not know which guests these are, and counts on `stream_gbps` for all. The leader corrects a stream that falls short, as before.
