# A seed stayed on a destination whose disk failed

**Fixed.** A full or failing disk on one destination blocked every VM that was seeded there, for good, though other hosts had room.
The audit hid it: a bad disk on any host excused every VM with disks. Now only a bad disk on its source does, or on every host that
could take it. `SeedingTest.aSeedLeavesDestinationsWhoseDisksFail` then failed with "could have moved, but is blocked".

The source now reports whether the destination gave the failure. The leader then waits as it does for a silent host, and seeds elsewhere.
These simpler rules were thought through and not built:

| rule | why not |
| --- | --- |
| leave after any failure | a failing source, or a guest that is shut off, would lose a good seed |
| leave for shared stores too | every host would write to the same full store |
| bar only the present host | a seed would go back and forth between two bad hosts, which look the emptiest |

If no other host is left, the seed is kept and tried again. The bars are not logged, so a new leader may try a bad host once more.
Only the simulator has shown the fix.
