# A group on a long path killed its source's agent

**Found by** a model-run test of the links. With 32 members and 30 MB on the path, the agent grew by 20 MiB a member
until its heap was full.

**Cause.** Each `Spool` kept every block that it had ever needed, and nothing bounded the sum of the streams' windows.

**Fix.** An agent's spools share one `BufferLimit`, in real bytes. Spare blocks past a quarter of it are dropped. At the
limit a source reads no further ahead, and a destination resets a connection that brings bytes far ahead of its
hypervisor. It cannot just stop reading, since the bytes that it needs next may be behind those. Each stream always has
1 MiB, so none can starve. One pool of blocks for all streams was rejected: a late view of a block could send one
guest's memory to another's destination.

**Test.** `BufferLimitTest`.

**Measured.** Forty seconds into the same night, the source's live heap was 85 MB and the destination's 78 MB. Dropped blocks
wait for a full collection, so an agent's resident size still reached about 500 MiB.

**Cost.** A host with more than 160 MiB on its way is slowed, and a full destination has some bytes sent twice.

**Hundreds of streams.** Each has 1 to 3 MiB of its own beside the limit. The JVM capped all buffers at the heap's 512 MiB, so under 300 backed-up streams ran out of memory.
Shrinking that share with their number was weighed: a destination must still take a whole frame or batch, so they could starve. The cap is lifted instead, and memory follows the admitted moves,
each of which has a QEMU that takes far more. The cap had also made the JVM collect dropped blocks, which `Collector` now does after 512 MiB of new ones
(`BufferLimitTest.anAgentHoldsEveryAdmittedStream…`).
