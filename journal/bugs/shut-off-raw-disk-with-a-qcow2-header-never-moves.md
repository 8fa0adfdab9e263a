# A shut-off guest never moved if its raw disk began with a qcow2 header

**Found by** a model-run generator of halls. The survey said "Fits", and each attempt then asked the destination for a path that exists only inside the guest.

**Cause.** Four callers read the header of every image in a definition, whatever format the definition gave it. So a guest's own bytes chose files that the agent looked at and asked for.

**Fix.** `BackingFiles.chainOf` takes the definition, and reads a header only where libvirt would: beneath the last stated image of a chain, if that is qcow2.

**Cost.** None.

**Test.** `LibvirtFitIT.theBytesOfAShutOffGuestsRawDiskNameNoFile`.
