# One watch on every copy

**The problem.** Each layer watched for its own kind of silence: the leader for silent agents and for lanes with no answer, the bare
driver for a monitor with none. What fell between them held a link's whole room for good, while status said "Copying". Two such cases were
found: [a path that passes only handshakes](bugs/destination-that-only-shakes-hands-stops-the-night.md), and
[a hung QEMU under libvirt](bugs/hung-libvirt-destination-is-never-given-up.md). A source's hypervisor that hands over nothing was a third.

| option | why not, or why |
| --- | --- |
| Count only acknowledged payload as a lane's answer, and limit libvirt's write | It mends those two, and leaves the next. |
| Watch the memory that leaves the source's hypervisor | It needs no new figure, but runs ahead by the stream's buffers. On a trickle, a sound copy could drain those for longer than the limit. It is kept for agents that give nothing else. |
| **Watch what the destination has passed to its hypervisor** | Chosen (`Delivery`, in place of `Answers`). |

Time counts only while the copy has a lease and plenty to send, so a parked or converged copy is never stuck. It must also have forgone
about a megabyte, since memory arrives in batches and a small lease would otherwise look stuck between them. A stuck copy gets a trickle at
once, and 40 s to recover. That is just under the dispatcher's 45 s, which now only bounds a group's wait for a member that is not copying.

Counting any delivered byte was a mistake. The path that passes only handshakes also passes one small frame on each new connection, once a
trickle has made frames small. Each restored the whole rate, and the copy still stood after 66 s. So a delivery must now be half a second of the
trickle, or of a smaller lease, within 5 s (`DeliveryWatchTest`).

The layer is named from what else the source reports: stalled lanes, or a buffer that fills, or neither. A hung hypervisor counts as a
failure of its guest, and at the destination of that host too. A path does not, since one cut would close every host behind it.

The bare driver's limit on its monitor stays. It also frees the agent's own commands, which no abort can do.
