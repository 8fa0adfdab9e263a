# A deputy gave up at once, or was cut off by the next agent

**Found by** a model-run reading of the agent.

**Seen.** In a test, a deputy whose first connection to libvirt failed ended, and left its guest stopped. The rest was only read.

**Cause.** It attached once, after it had taken the tickets, and attaching wrote a file, which a full folder refuses. A new agent that attached after it
cut it off, and resumed nothing until it had a leader.

**Fix.** It tries to attach for a minute. The claim is a link, which takes no block. An agent waits up to 10 s for its host's rescue before it attaches,
which is the cost where a rescue waits for storage.

**Test.** `LibvirtDriverIT.aDeputyWaitsForADaemonThatRestarts` and `DeputyTest.aNewAgentWaitsForItsHostsRescue`.
