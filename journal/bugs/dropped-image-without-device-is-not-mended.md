# A dropped image with no device is not mended

**Found by** a review of the fix for `source-loses-disk-while-storage-is-away`. That fix's test had gained a device. Its
earlier form, an encrypted image with none, still leaves the guest stopped, and status says why.

**Cause.** The repair opens a new node and points a device at it. Here there is no device to point, and it cannot make
anew a filter whose options QEMU does not tell.

**Fix.** **Open.** The repair covers devices on `qcow2`, `throttle`, `copy-on-read` and `compress` nodes.

**Test.** `QemuHazardsIT.anEncryptedImageWithNoDeviceThatQemuHasDroppedIsTakenBack`, expected to fail.

**Cost.** None.
