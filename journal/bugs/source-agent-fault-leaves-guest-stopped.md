# A guest ran nowhere while its source's agent was dead or frozen

**Found by** a model-run check of a recorded night. With the agent away for 25 s between the stop and `READY`, the guest
stood for 25 to 28 s.

**Cause.** The only timer that resumes it was in the agent.

**Fix.** A [deputy](../deputy.md) waits beside each agent, and resumes the guest if it wins a ticket that the agent must win
to be `READY`.

**Tests.** `HypervisorContract.aDeputyResumes…` for the stand-in, QEMU and libvirt; `DeputyTest`;
`HostAgentTest.aSourceWhoseDeputyMayHaveResumedTheGuestIsNeverReady`; and the `DEPUTY` cases of the model.

**Cost.** One shell for each agent, and a file made and deleted in memory for each stop. The guest still passes its limit,
by a JVM's start and by a second more for a freeze. An agent that stood still that long starts over, which aborts its other
moves. Status cannot know of the rescue until an agent is back, and says so. After `READY` the deputy can do nothing: see
[the other waits](guest-stopped-while-destination-or-majority-is-down.md).
