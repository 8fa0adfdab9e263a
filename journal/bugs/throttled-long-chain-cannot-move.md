# A guest with a throttle filter over a long chain could not move

**Found by** a model-run test of a libvirt guest with 20 images of long names.

**Seen.** Every attempt failed with a JSON parser's words.

**Cause.** The filter's group was read by parsing its `json:` file name, which QEMU cuts at 4,096 bytes.

**Fix.** Only the start of the name is read, where QEMU puts the group. If it were not there, the guest would move all the
same, and only a repair of that disk would be refused.

**Test.** `QemuHazardsIT.aThrottledDiskWithALongDescriptionIsSent`.

**Cost.** None.
