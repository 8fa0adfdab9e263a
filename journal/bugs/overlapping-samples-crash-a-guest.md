# Overlapping samples crash a guest

**Symptom.** In `checks/nova --local`, on a machine with a load of about 140, a running guest's QEMU 10.0 died on its source just as its seed began. The guest lost its memory.
The kernel logged a write to address 0 in the thread `call_rcu`, inside `synchronize_rcu`. QEMU had logged "change dirtyrate state failed" 55 s earlier.

**Cause.** QEMU refuses a second `calc-dirty-rate` only once the thread of the first has begun. Until then it starts another thread. The one that loses logs those words, and
ends without leaving the list of RCU readers. When a later thread reuses its memory, the list is broken. This was read in an earlier version of `migration/dirtyrate.c`.
The leader asks again for a sample that is 2 s late, and the agent ran each request on a thread of its own, so samples of one guest could overlap on a busy host.

A bare QEMU 10.0.2 was then given bursts of four such commands, with a reset after each, for 25 s. Two runs both logged those words, and one died of SIGSEGV in its sixth round.
With one command at a time it logged nothing in 317 rounds. The agent logs no samples, so the overlap in the check itself is inferred from QEMU's message.

**Fix.** The agent takes one sample of a guest at a time, and drops a request that comes meanwhile. It cannot keep another program from sampling the guest at the same instant.

**Test.** `PacingTest.aSampleIsRefusedWhileAnotherIsUnderWayAndOnlyThen`.
