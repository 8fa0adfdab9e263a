# An attempt's events said ABORTED, and then SWITCHOVER

**Found by** `bench/faults`: disks 9300257 and 9300410 at bad2da52, and night 8500631 and cached 8500163 before.

**How it showed.** A reader of events was told that an attempt had ended, and later that it had switched over and resumed.

**Cause.** An abort is doubted if a lost part of the log may have committed the attempt, and a ruling may then turn it into a commit. The event was given before that ruling.
In both seeds a new leader doubted it, and a tenant booted the guest at its destination. With disks that move, the product cannot tell that from a lost commit and a reboot.
It must take the destination's disks as the guest's either way, so the ruling stays.

**Fix.** A doubted attempt stays open in the events, and in the state that follows a `RESET`. `ABORTED` is given when the ruling upholds the abort.

**Test.** `RestoreTest.theEventsTellOfADoubtedAbortOnlyOnceItStands`.

**Cost.** That event comes as late as the ruling, which may wait for a silent host.
