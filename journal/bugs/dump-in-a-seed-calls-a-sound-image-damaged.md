# A memory dump during a seed had a sound image called damaged

**Found by** a model-run test of an administrator's acts under libvirt. In 3 runs of 6, waves said to shut the guest down and run `qemu-img check`.

**Cause.** A dump leaves the nodes inactive for a moment. QEMU's server then refuses a request for status, and the check of an image's tables took any error for damage.

**Fix.** `Nbd` reads the server's words. That refusal is no failure of the disk, in any request, and is named for what it is. The stream still ends, and goes on from its checkpoint.

**Test.** `OwnersActsIT.aDumpThatEndsAtAnyStepOfASeedsStartHarmsNoGuestAndIsNamed`.

**Cost.** None.
