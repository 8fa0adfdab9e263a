# A source lost a qcow2 disk if its storage failed as the guest resumed

**Found by** a reading of QEMU's source.

**How it showed.** The storage failed between the agent's probe and its `cont`, or was away when a final copy broke. The
guest stayed stopped for good, and could only be booted again. libvirt even ran it without the disk.

**Cause.** QEMU takes a disk back by opening its qcow2 layer again, and on any error leaves that node without a driver.

**Fix.** The node's files stay open, and were flushed at the stop. The agent opens a new node on them, and on each image or
filter that rests on the dropped one, and sets the device's `drive` to that. It notes the layout beforehand, since QEMU lists
no node once it has dropped one.

| obstacle | way round |
| --- | --- |
| libvirt knows its nodes by name | The first pass frees the old names, and a second takes them again. |
| QEMU does not tell which secret opened an image | Each is tried, since LUKS refuses a wrong one. |
| a filter cannot be pointed at another node without its options | `throttle`, `copy-on-read` and `compress` are made anew. The throttle's group is in the node's file name. |
| libvirt gives `cont` unasked after a broken copy | The agent suspends the guest, mends it and resumes it, also if the attempt never stopped it. |

**Test.** `QemuHazardsIT.aSourceThatHasDroppedAnImageGetsItBackWithItsData` and `anEncryptedDiskThatQemuHasDroppedIsTakenBack`;
`LibvirtDriverIT.aSourceThatLibvirtHasResumedWithoutItsDiskIsStoppedUntilItHasItBack`, `aDroppedImageUnderAFilterIsGivenBack`
and `aGuestThatStoppedByItselfDoesNotRunOnWithoutItsDisk`. An encrypted image was not tried under libvirt.

**Cost.** QEMU does not tell the old node's `discard` or cache sizes, so the new one may ignore discards. Until its agent has
suspended it, a libvirt guest sees I/O errors, as it would from the outage itself. An image with no device, or under any other
kind of node, is not mended: the guest stays stopped, and status says why.
