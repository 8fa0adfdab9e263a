# The advice on `shared_filesystems` let a failed move lock a guest out

**Found by** a model-run test of the fixes for guests.

**How it showed.** The line that a refusal asked for was added, and libvirt was not restarted. A move then failed in its pause, the image became root's, and the guest ran nowhere.

**Cause.** The agent read `qemu.conf` afresh, but libvirt reads it only as it starts. It was a gap in [that guard](unsafe-flag-lets-an-abort-lock-a-guest-out.md), and no regression.

**Fix.** The advice names the restart, and the line does not count while the file is newer than the daemon's pid file. A libvirt that lacks the setting was not tried.

**Test.** `SharedFilesTest.aLineCountsOnlyOnceLibvirtHasBeenRestarted`.

**Cost.** Any edit of `qemu.conf` blocks the guests that need that line until libvirt restarts.
