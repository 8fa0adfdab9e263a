# The destination killed and undefined an unrelated domain of the same name

**Found by** a model-run test of the libvirt driver. libvirt refused Prepare because of the namesake, whose owner then
started it.

**Cause.** The note that a copy was arriving went by name, and outlived the refusal. Destroying went by name too, at both
ends.

**Fix.** An attempt marks its live domain: in Prepare's XML at the destination, and before Begin at the source. The mark
ends with that QEMU. Destroy, resume and pause need it, with the noted UUID and id. A namesake now fails the attempt before
anything is made, and the reason names it.

**Test.** `LibvirtDriverIT.aNamesakeAtTheDestinationIsLeftAlone` and `aGuestThatWasStartedAnewIsNoLongerTheAttempts`.

**Cost.** A call or two before each destroy and resume.
