# A long drain outlasts a panicked guest's `on_crash`

A lead of a model-run test of the libvirt driver.

**How it shows.** A guest panics in mid-copy. libvirt shows that as a pause, so the agent drains the copy, as for a suspended guest.
The crash action waits 30 s for the domain's job. With the agent held up for 33 s, libvirt logged that time-out and never restarted the guest. A drain of some tens of GiB would do the same.

**Tried.** The agent asked QEMU, and broke the copy of a guest that had panicked, unless its action was `preserve`. libvirt then resumed
the guest before it restarted it, and was left calling it `crashed` while it ran, for a guest of any size. That was worse, and was undone.
The agent could carry the action out itself after the drain, but it would have to do so for each action, dumps among them. That was not built.

**Fix.** The first try was right but for the label. libvirt changes a state only on QEMU's `RESUME` event, and its restart of a
guest that already runs brings none. So the agent breaks the copy on hearing `GUEST_PANICKED`, libvirt carries out the action,
whichever it is, and the agent stops and resumes a guest that runs and is still called crashed.

**Cost.** The panicked system runs for a moment before the action. With `preserve` the copy is drained as before, so that it
does not.

**Test.** `LibvirtDriverIT.aGuestThatPanicsInItsCopyIsRestartedWithoutADrain` and `anyOtherCrashActionIsCarriedOutToo`.
