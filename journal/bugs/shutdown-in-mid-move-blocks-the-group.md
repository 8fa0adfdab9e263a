# Shutting one member off in mid-move blocks its group, and tells the operator to move it cold

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault** (wrong answer, and a stall) `web` and `big` are a declared group with local disks. While `big` is still being copied, the owner shuts `web` off. Expected: the next attempt moves it shut off.
Got: three attempts fail within 5 s with "web.qcow2 is another volume there", which is false. The copy of `big` is thrown away, and both are blocked. Status says "DEADLINE AT RISK", and lists `web` under "To move cold".
A blocked guest is tried again after 60 s at the earliest. Seen in 4 of 4 runs, and in 3 of 3 more with a `waves pause` around the shutdown. The control leaves `web` running, and passes. A guest in no group passed 7 of 7.

**Promise.** A running VM that is shut off in mid-move is moved shut off by the next attempt, and with its group.

**Cause** `WaveDispatcher.aborted` keeps a member in its commit group while a mate is admitted, and `Migration.askAdmission` admits it again half a second later. Only `AdmissionCheck` waits for seeds, so the seed never gets its check by hashes.
The attempt's `DiskSender` then ends with "the copies of its files must be checked". `DiskSender.flattens` is false once it has ended, so `ShutOffDomain.describe` demands the same volume, and the destination's refusal counts against the guest.

**Right** A member whose seed is not ready waits for it before it is admitted again, and such a failure does not count. An external snapshot of a member fails in the same way, with "is no qcow2 image yet".

**Test.** `checks/known/run stalls/shutdown-in-mid-move-blocks-the-group`, which is expected to fail.
