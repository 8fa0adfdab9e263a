# A deputy could not resume a guest whose agent froze in the final copy

**Found by** a model-run test of the deputy on bare QEMU. The guest stood for as long as its agent did.

**Cause.** QEMU makes the final copy under its global lock, and was blocked on the frozen agent's socket. So it answered
neither monitor, and nobody could `yank` the stream. The rescue then gave up after one try. A new agent was as helpless.

**Fix.** An agent keeps `NAME.sender`, with its process id, open while it reads a stream. A later attachment that gets no
answer from the second monitor kills that process, as under libvirt. An agent that is awake lets go by itself. The rescue
tries until an agent attaches. The model needs no change: a deputy's attaching was already a crash of the agent there.

An out-of-band `yank` would spare the agent, but must be agreed on a connection beforehand, and the agent holds that one.

**Tests.** `QemuHazardsIT.aDeputyResumesAGuestWhoseAgentFrozeInItsFinalCopy` and `aDeputyWaitsForTheStorage`.

**Cost.** Such a guest stands for about 5 s. The agent must be started again, and that pause is reported as not timed.
