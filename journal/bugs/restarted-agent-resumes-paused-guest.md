# A restarted agent resumed a guest that its owner had paused

Found by a model-run test on real QEMU. The source's agent died in mid-copy, the move was cancelled, and the owner
paused the guest. The next agent ran it.

**Cause.** Nothing recorded whether the attempt had stopped the guest.

**Fix.** `Hypervisor.resume` takes the attempt, and undoes only its stop. See [copies and their
owners](../own-copies.md).

**Test.** `DoubtTest.aSourceThatComesBackLeavesItsOwnersPauseAlone`, and the model's `RESUME_BY_NAME`.

**Cost.** Drivers note each stop before they make it.
