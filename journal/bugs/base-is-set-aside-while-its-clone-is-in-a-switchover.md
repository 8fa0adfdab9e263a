# A base was set aside while its clone was in a switchover

**Fixed. Found by** a model-run test of linked clones on real libvirt.

**How it showed.** The clone's attempt was aborted, and it ran on over a backing image that had lost its name. It could not start again, and `--delete-all` deleted that image.

**Cause.** A domain that libvirt would not describe was left out of the list of users, and QEMU holds no lock once it has given its disks up.

**Fix.** A domain in one of the agent's own attempts goes by the documents that it had when that began. Any other that cannot be read is a doubt, and the image waits. See [Who needs an image](../who-needs-an-image.md).

**Cost.** Each attempt reads its guest's definitions once more, before its copy begins.

**Tests.** `ImageUsageTest.anImageWaitsWhileAnyGuestCannotBeRead`, and `DiskIdentityIT.aMoveIsSettledWhileAGuestCannotBeReadAndItsImagesAreSetAsideLater`.
