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

**Bitmaps and discards.** The mended disk had lost its transient bitmaps, so the next backup had to be a full one, and it ignored discards. A dropped node
still has its bitmaps, though no query lists them. The layout now notes their names, and the repair merges each into the new node. `discard` is read from QEMU's command line.
`QemuHazardsIT.aDroppedImageKeepsTheBitmapsOfItsBackupsAndItsDiscards` shows both.

**The drop itself cannot be prevented.** Every final copy gives the images up, only a read of the storage takes them back, and that can fail after any probe.

**Cost.** QEMU does not tell the old node's cache sizes, or the `discard` of a disk that was hot-plugged. Before 10.0 the old node is closed first, with its bitmaps. Until its agent has
suspended it, a libvirt guest sees I/O errors, as it would from the outage itself. An image with no device, or under any other
kind of node, is not mended: the guest stays stopped, and status says why.
