# A destination that died in mid-copy kept a disk on a store from moving anywhere

**Found by** a model-run test under system libvirt.

**How it showed.** Every other host of the store refused the VM, since it "already has a file" of that name.

**Cause.** The dead host's copy bore the guest's name, and only that host took it back.

**Fix.** Another destination removes the name if it is that of a host's hidden copy for the same VM, and [nobody has touched or opened that](returning-destination-deletes-a-running-guests-disk.md). The data keeps its hidden name.
Otherwise its refusal says what the file is, and what to do.

**Test.** `DiskIdentityIT.anotherHostOfTheStoreFreesTheNameOfACopyThatNobodyHasUsed`.

**Cost.** The disk is copied anew. The old copy takes its room until its host is back, which sets it aside.
