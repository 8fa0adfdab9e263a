# A store's rack was safe though a guest of it had been booted on a silent host

**Open. Found by** `bench/faults --mixed 9400040`, at 42c4237a.

**How it shows.** A guest with a disk on a rack's store is deleted, and the rack becomes safe. The halls are cut apart, and a tenant boots the guest in another hall. The rack stays safe until the cut ends.

**Cause.** A silent host's guests count as they were last listed. Nothing counts those that it may have started since.

**Test.** `UnheardHostsTest.aStoreIsNotSafeOnce…` is expected to fail.
