# The page and the saved reports misreport drains

**Found by** a model-run test of the page in Chromium. A drain that was given up had a full bar and time to spare. One
that waited for a silent host had an end in the past. No paused or blocked drain, and no blocked seed, was under "Needs
attention".

**Cause.** The page was made for an evacuation, and took a drain with no VM left for finished.

**Fix.** A drain has an end only once it is over with nothing undone. Its troubles, and blocked seeds, are notices.
**Still open:** the page's counts and lists leave out what only a drain moves, an ended drain leaves the page, and its
report does not count the VMs that it gave up. A search misses the host to which a drain has since moved a VM. The chart
falls to zero after `cancel --all`, a past night's racks can show a later night's times, a preparation is headed "Idle",
and a simulation's report names no drains.

**Test.** `PageOfDrainsTest`, in which five of the open cases are expected failures.

**Cost.** None.
