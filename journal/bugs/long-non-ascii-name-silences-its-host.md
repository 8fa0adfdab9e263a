# One guest's long name made its host's hypervisor "not answer"

**Found by** a model-run test of the libvirt driver. Thirty Japanese characters were enough.

**Cause.** Notes were named by the URL-encoded name, which passed the limit of 255 bytes. One guest's error failed the whole
listing.

**Fix.** Files are named by a hash. A guest that cannot be examined is listed as out of reach, with the cause, and the
others as usual.

**Test.** `LibvirtDriverIT.anOrdinaryGuestWithALongNameMoves`.

**Cost.** The notes have a new format. The earlier ones are taken over when an agent attaches.
