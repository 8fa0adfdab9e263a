# Plain guests were given memory that huge pages hold

**Found by** a model-run test of forecasts.

**How it showed.** All but 100 MiB of a destination was set aside as huge pages. With the rows that `survey --write-site` wrote, two plain guests of 128 MiB were said to fit, and landed there.

**Cause.** Nothing took huge pages off the ordinary memory, for the host or for a NUMA node. `Allotment` dropped a guest's memory unless it was huge or bound.

**Fix.** Ordinary memory is a pool like the others, named `mib`. A libvirt host that has huge pages offers what they leave, and refuses a guest beyond that, whatever the files say.
`--write-site` writes `mib` for every guest once some host has huge pages. A node's `nodeN_mib` leaves out its huge pages.
Lowering `memory_gib` would not do: guests in huge pages count against it too.

The QEMU driver does the same (`MemoryRoom`), by the page size that QEMU gives for each block of memory.

**Test.** `MemoryRoomTest`, `AllotmentTest.plainGuestsGetNothingOfTheHugePages`, `FoundSiteTest.ordinaryMemoryIsCountedWhereSomeHostHasHugePages`.

**Cost.** Ordinary memory cannot be overcommitted on a host that has huge pages. Under libvirt, such a host reads its guests' definitions at each arrival.
