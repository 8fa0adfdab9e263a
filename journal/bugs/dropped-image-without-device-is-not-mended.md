# A dropped image with no device is not mended

**Found by** a review of the fix for `source-loses-disk-while-storage-is-away`. That fix's test had gained a device. Its
earlier form, an encrypted image with none, still leaves the guest stopped, and status says why.

**Cause.** The repair opens a new node and points a device at it. Here there is no device to point, and it cannot make
anew a filter whose options QEMU does not tell.

**Fix.** The repair covers devices on `qcow2`, `throttle`, `copy-on-read` and `compress` nodes. A guest with any other qcow2
image is listed with the reason, and not moved live.

At first the bare driver looked only at its listings. Those are 20 s apart, and the leader heeds none during a move, so an
image that was opened since the last one got through. Now it looks again at the handshake, and a block node that comes or
goes after that fails the attempt.

**Tests.** `QemuHazardsIT.anImageThatCouldNotBeMendedIsAnObstacle` and
`anImageWithNoDeviceThatIsOpenedAfterTheListingKeepsTheGuestFromItsStop`.

**Cost.** A listing reads the block graph. It reads the images only when that has changed, since QEMU holds the guest up
while it waits for their storage.
