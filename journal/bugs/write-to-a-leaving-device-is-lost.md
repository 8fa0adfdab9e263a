# A write by hand to a shut-off guest's device, during its switchover, did not reach the destination

**Fixed for QEMU's tools. Found by** the first trials of `checks/shut-off-guests --kind off-block`: `qemu-io` wrote the device after its last check, and the guest arrived without that write, in 2 of 6 such trials.
The old device was kept, so the write could still be had from it.

**Cause.** From the bar until the setting aside, the source locks a shut-off guest's images as QEMU would. It skipped all that were not regular files.

**Fix.** `ImageHolds` locks block devices too, and that lock does not count as another program's use of the device. All nine steps then passed with such a write.

**Test.** `ImageHoldsIT`, and `checks/shut-off-guests --kind off-block --fault owner-writes-disk`.

**What is left.** A guest that its owner defines anew and starts, after the commit, still starts on the old device. That failed 1 of 2 trials before the fix, and 2 of 9 after it.
The lock belongs to the device's node, and by default libvirt gives each QEMU a `/dev` with nodes of its own. The check leaves that fault to other kinds, and [the known issues](../../docs/known-issues.md) name it.
A program that takes no lock, such as `dd`, is not kept out of a file either.
