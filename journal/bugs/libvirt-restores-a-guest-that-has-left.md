# libvirt's `auto_shutdown_restore` booted a guest that had left

**Found by** a model-run test of a lead, under system libvirt with `auto_shutdown_poweroff = "all"`.

**How it showed.** A source shut down just as its guest landed. At its next boot the guest ran on both hosts. It had no shared file whose lock would have stopped that.

**Cause.** The daemon gives every active domain `autostart --once` as its host shuts down, the stopped copy too. The agent has ended by then.

**Fix.** A drop-in for the daemon's unit, `waves-autostart.conf`, removes that link from each domain that bears a move's label, before the first start of a boot.
With its command run there, the guest stayed off at its source. It was not run under systemd itself.

**Test.** `LibvirtDriverIT.libvirtItselfRestoresNoSourceOfASwitchover`.

**Cost.** A guest whose host goes down anywhere in its move is not started by `autostart --once`, even if its owner set that.
