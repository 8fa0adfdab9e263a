# A frozen agent kept its guest's throttle past a lowered limit

**Found by** a model-run check of clients' records. With the stand-in hypervisor it lasted for as long as the freeze.

**Cause.** Only the agent ended the stand-in's throttle. QEMU's watchdog did, but after 3.5 s, where 3 are promised.

**Fix.** The watchdog cancels a throttled copy that sends nothing for 2.5 s. The stand-in rests a throttle once its
agent has been silent for 2.25 s.

**Test.** `StandInTest.aThrottleRestsWhileItsAgentIsSilent`.

**Cost.** A throttled copy on QEMU survives a stall of 2.5 s, not 3.5.
