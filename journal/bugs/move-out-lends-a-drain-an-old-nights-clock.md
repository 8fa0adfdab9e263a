# A pending move lent a drain a finished night's clock

**Found by** a model-run test of the fixes to drains. A guest with a `not_before` of 20 s was stopped 7 s after its drain.

**Cause.** A finished night's scope stands, so any later `move` out of it counted as a VM of the night. To leave out every `move` would be wrong too: `move --first` takes over the request of a VM of the night.

**Fix.** A `move` notes whether a night had VMs due when it was given. If none had, it counts only once a later `evacuate` covers its VM.

**Tests.** `RankedRequestsTest.norDoesAMoveOut`. `aVmThatIsPutFirstIsStillOfItsNight` guards the other side, and passed before too.

**Cost.** One field in format 5. A `move` may look at every VM once, while any is due.
