# An outage of over 35 s in mid-copy cost a libvirt guest its disk

**Found by** a model-run test with a guest that stops on disk errors.

**Cause.** The agent [holds such a copy open](storage-outage-in-copy-drops-disk.md), but waited for its end as for any call, and
hung up after 35 s. libvirt then broke the copy in the outage. A question to a QEMU in its unasked final copy could time out too.

**Fix.** That wait no longer hangs up, and a domain that libvirt calls paused is drained without a question. A disk that is
dropped even so is [given back](source-loses-disk-while-storage-is-away.md).

**Test.** `LibvirtDriverIT.aGuestThatStoppedByItselfDoesNotRunOnWithoutItsDisk` shows the repair. Only the script that found
the bug waits out the 35 s.

**Cost.** None.
