# A move that the log had forgotten left its definition at the destination

**Fixed. Found by** a model-run test that wiped all schedulers during a copy under libvirt.

**Cause.** A destination stores the definition before the copy, and only the attempt's outcome removed it.

**Fix.** At its join, an agent looks for definitions that came with a move, of VMs that the log neither has here nor moves here.
It removes one only if its note proves that the copy never ran, since the source then still has its own. A domain that somebody has
started is kept for good. After a reboot there is no note. The agent then asks the leader every 2 s, and removes the definition once another
host lists a running guest of that name and UUID. A durable mark before each resume would also prove it, but would put a sync into every pause.

**Tests.** `LibvirtDriverIT.theDefinitionOfACopyThatNoLogWillSettleIsDropped` and the one after it cover the driver. The join was tried
once on real processes: the definitions were still there after 40 s before the fix, and gone after 3 s with it.
