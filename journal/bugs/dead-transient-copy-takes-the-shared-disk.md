# A transient guest's dead copy took the shared disk from the one that ran

**Found by** a model-run reading of [the fix for stored guests](dying-copy-locks-the-other-out-of-its-disk.md).

**How it showed.** The old QEMU died just after the landing, and its libvirt gave the image back to root.

**Cause.** The source went by the dead domain's definition. A transient one leaves none, and a stored one lacks any disk that was attached only live.

**Fix.** The attempt's note names the files that the copy runs with. A destination whose finished copy has died by the time of a revert does the same.

The helper that takes the files also ignored the guest's own `seclabel`. It gave them to QEMU's usual user though the guest has its own, and took those that say `relabel='no'`. It now follows both.

**Test.** `LibvirtDriverIT.aTransientSourceThatDiesAfterTheLandingGivesItsImageBack`, `OwnershipTest`.

Under system libvirt, the image of a transient guest with a user of its own went to root at the kill, and back to that user.

**Cost.** One more call to libvirt before each copy.
