# A rack was called safe, and then an agent started a guest in it

**Found by** a reading of the libvirt driver, and shown by a model-run test. A host with a withheld autostart booted, and was
called safe for up to 6 s before the leader's word started the guest.

**Cause.** Only the settling of an attempt waited for that word. The listing of a later boot did not.

**Fix.** An agent gives no empty listing until it has had the word on each withheld guest, and has settled the landings that
earlier agents left.

**Test.** `WithheldAutostartsTest.aHostIsNotListedAsEmptyWhileItMayHaveAGuestToStart`. The landings' case has none.

**Cost.** Such a host shows as not answering until the leader can say, and for up to 5 s more.
