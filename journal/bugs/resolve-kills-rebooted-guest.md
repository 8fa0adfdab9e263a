# `resolve` destroyed a guest that had been booted again

Found by a model-run test of moves under faults. A guest in doubt was booted at its destination, as the runbook says.
Status went on calling it stopped, and the `resolve` that it offered destroyed it.

**Cause.** The destination never looked again after reporting doubt, listings ignored a VM in a commit, and a revert
destroyed any running guest of that name.

**Fix.** The destination keeps looking, and a guest that runs there lands the attempt. If the source's copy is ended
too, the attempt ends by itself and the listings find the guest on any host. `resolve` first has every host list its
guests, and is refused if one has that name. The model showed that a paused one must count as well. See [copies and
their owners](../own-copies.md).

**Test.** Four cases of `DoubtTest`, from `aGuestInDoubtThatIsBootedAtItsDestinationIsFoundThere` on.

**Cost.** `resolve VM` waits up to 2 s for the listings.
