# A group whose disks together outran the link fitted, and never moved

**Found by** a model-run test of plans and their nights, on real processes.

**How it showed.** Four members each wrote 300 MB/s to disk, under a budget of 875 MB/s. The plan said 31 s, and after four times that none had moved.

**Cause.** Each member's disks were held against the path alone. The joint check counted their writes as writes to memory, which a throttle would cure. No earlier fix is known to have brought it in.

**Fix.** A group's writes to disk [must fit unthrottled](small-hall-with-disks-ends-past-its-doubt.md), as a lone guest's must.

**Test.** `TrueFitTest.whatShrinksAGroupsWritesToMemoryIsNotCountedOnForItsDisks`.

**Cost.** None is known.
