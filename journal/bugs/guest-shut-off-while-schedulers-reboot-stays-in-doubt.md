# A stale copy was called a shut-off guest's only copy

**Fixed. Found by** a model-run test of the core, under random power losses and owners' acts. Every scheduler lost power in a switchover, and the source resumed its guest. The owner shut it off before the schedulers were back.
The VM then stayed in doubt for good. `resolve` was refused with the advice to resume the destination's copy, which would have put old memory over a newer disk.

**Cause.** A source with a shut-off definition counted as holding nothing.

**Fix.** Status says that the source has the VM shut off, and when each copy is the right one. `resolve` is accepted, and ends the destination's copy.

The doubt does not end by itself. A source that rebooted after a commit which the log has lost looks the same, and the destination's copy is then the guest's only memory.

**The mirror image.** The guest had landed, and its owner shut it off at the destination. Status said that the destination had lost it, and advised a `resolve` that resumes the old memory.
It now says that the destination has it shut off, and to end the source's copy first. `resolve` is not refused, since a destination that crashed after the commit has such a definition too.

**Test.** `RestoreTest.aVmThatIsShutOffAtItsSourceHasMoreThanTheDestinationsCopy`.
