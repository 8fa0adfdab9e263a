# A move back was dropped if both copies died after its commit

**Found by** a model-run test of the libvirt driver. Both hosts lost power between the commit of a `move --back` and its
landing. The old hall's rack was called safe. Started at its source, the guest counted as moved and never went back.

**Cause.** Such a VM is left gone on the attempt's destination, where it may have run last. That looked like a move back
that had finished, which a later boot elsewhere ends.

**Fix.** The log marks it `unlanded` until it turns up, and its request stays pending. So the hall stays reserved too.

**Test.** `TurningUpTest.aMoveBackThatNeverLandedStillStands`.

**Cost.** A field in format 3.
