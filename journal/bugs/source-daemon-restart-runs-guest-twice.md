# Restarting the source's libvirtd in a switchover ran the guest twice

**Found by** a model-run test of the libvirt driver. The daemon got SIGTERM after the final copy, hung, and was killed. The
next one resumed the old copy beside the moved guest.

**Cause.** The driver kept libvirt's job open from Perform to Confirm. When its connection closes, libvirt saves the job as
cancelled and then calls QEMU, where a daemon that is shutting down hangs. A daemon that finds such a job resumes the guest.

**Fix.** The job is ended as soon as Perform returns, by a cancelled Confirm with the offline flag, which neither resumes
nor kills. The destination can confirm only after that, and no daemon resumes a guest that has no job. The old copy is later
dropped without a job too, unless it writes to files: those need Confirm to keep their owners, and their locks refuse a
resume. See [the design](../libvirt-custody.md).

**Test.** `LibvirtDriverIT.aDaemonThatIsRestartedInASwitchoverLeavesTheSourceStopped`.

**Cost.** A few more calls in the pause. libvirt no longer refuses `virsh resume` on the stopped source, and the driver must
put back QEMU's migration settings itself.
