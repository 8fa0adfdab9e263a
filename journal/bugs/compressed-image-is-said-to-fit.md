# A compressed image counted by its file's size

**Found by** a model-run test of real guests. A backing image of 81 MiB that held 400 was said to fit in 200, and its seed filled the file system.

**Cause.** The agent listed QEMU's `actual-size`, and a copy is not compressed. It also listed as free the last 2% of a file system, which no copy may take.

**Fix.** QMP does not tell what an image holds, so `PackedData` asks `qemu-img map`, with the format that QEMU has named, and keeps the answer for half an hour.
The listed space leaves out that 2%.

**Test.** `SeedHazardsIT.aCompressedImageCountsByItsData`.

**Cost.** One read of each sparse image's tables every half hour. An image that the agent may not read counts at its full size, and the agent's log says so (`PackedDataTest`).
So does one whose first map takes over a second, until that map is done.
