# A long drain outlasts a panicked guest's `on_crash`

**Open.** A lead of a model-run test of the libvirt driver.

**How it shows.** A guest panics in mid-copy. libvirt shows that as a pause, so the agent drains the copy, as for a suspended guest.
The crash action waits 30 s for the domain's job. With the agent held up for 33 s, libvirt logged that time-out and never restarted the guest. A drain of some tens of GiB would do the same.

**Tried.** The agent asked QEMU, and broke the copy of a guest that had panicked, unless its action was `preserve`. libvirt then resumed
the guest before it restarted it, and was left calling it `crashed` while it ran, for a guest of any size. That was worse, and was undone.
The agent could carry the action out itself after the drain, but it would have to do so for each action, dumps among them. That was not built.

**Test.** `LibvirtDriverIT.aGuestThatPanicsInItsCopyIsRestartedWithoutADrain`, expected to fail.
