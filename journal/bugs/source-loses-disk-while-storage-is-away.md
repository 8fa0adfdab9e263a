# A source lost a qcow2 disk if its storage failed as the guest resumed

**Fixed for bare QEMU's plain images, and open for the rest.** Found by a reading of QEMU's source.

**How it showed.** The storage failed between the agent's probe and its `cont`, or was away when a final copy broke. The
guest stayed stopped for good, and could only be booted again.

**Cause.** QEMU takes a disk back by opening its qcow2 layer again, and on any error leaves that node without a driver.

**Fix.** The node's files stay open, and were flushed at the stop. The agent opens a new node on them, and on each image
that rests on the dropped one, and sets the device's `drive` to that. It notes beforehand which images are read-only, since
QEMU lists no node once it has dropped one. A dropped backing image hides even the devices from `query-block`.

**Test.** `QemuHazardsIT.aSourceThatHasDroppedAnImageGetsItBackWithItsData` and
`aFinalCopyThatBreaksWhileTheStorageIsAwayCostsNoDisk`.

**Cost.** The new node has another name. QEMU does not tell the old one's `discard` or cache sizes, so it ignores discards.

**What is left.** QEMU does not tell which secret opened an encrypted image, and a filter's options are as hidden. libvirt
knows its nodes by name, and would lose track of new ones. libvirt also gives `cont` unasked after a broken copy, so such a
guest runs without its disk until an agent suspends it. `QemuHazardsIT.anEncryptedDiskThatQemuHasDroppedIsTakenBack` is expected to fail.
