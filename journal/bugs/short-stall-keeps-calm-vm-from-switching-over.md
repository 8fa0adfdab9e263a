# A short stall kept a calm VM from switching over

**Found by** a model-run test of the links. After a stall of 0.7 s near the end of round one, the VM copied empty rounds
for minutes and was then blocked.

**Cause.** `Throughput` kept the rate of 0 until another span with plenty to send, which a VM that has caught up never
has.

**Fix.** A shortfall lapses 2 s after it was measured, if the stream cannot be measured again. Hosts that are really
slow are still remembered by `SlowHosts`, which limits their leases.

**Test.** `ThroughputTest`.

**Cost.** A stream that fell short once may be stopped on its full lease, and then be given up within its pause limit.
