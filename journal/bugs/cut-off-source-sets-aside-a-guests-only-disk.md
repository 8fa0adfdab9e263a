# A source that was out of touch set aside an image that a guest had written since

**Found by** a model-run test under system libvirt.

**How it showed.** A source was cut off, or frozen, as its guest landed. The operator later copied the disk back over the old image. The source then renamed that file, and the guest did not boot.

**Cause.** Nothing ended the source's [pulse](returning-source-sets-aside-a-running-guests-disk.md) in a move that reached its copy of memory. So it vouched for any write, and its thread was never freed.

**Fix.** The pulse ends before the last round's end is sent, when QEMU has given the disks up, and with any stream that fails. It costs nothing.

**Test.** `DiskIdentityIT.aSourceVouchesForNoWriteAfterItsLastRound`.
