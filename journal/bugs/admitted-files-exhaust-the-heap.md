# Files that passed the heap check ended the schedulers

**Found by** a model-run test of the ledger. On heaps of 512 MiB, three `evacuate` commands of 125,000 VMs were admitted, and two of three schedulers ran out of memory.

**Cause.** A command could take a third of the heap, which left out the ledger, the plan and the idle scheduler. Its room was also freed when its request
timed out, though the command was still held.

**Measured.** With 58,000 VMs, a command of 76 MiB, and no agents, the leader's heap went from about 60 MiB to 330, and up to 450 after a mixed collection.

**Fix.** Commands together may take a sixth of the heap beyond 96 MiB, until the log has answered them. That is about 53,000 plain VMs on 512 MiB and
1.3 million on 10 GiB, so the manual's sizes are admitted. The refusal names a heap that is enough.

**Test.** `BodiesTest`.

**Cost.** A site that ran on less heap than the manual asks for may now be refused.
