# A test of compressed streams failed on crowded cores

**Found by** a model-run test beside a lab: `CompressedStreamTest.countsAndBoundsTheMemoryThatADestinationHasNotTaken`.

**Cause.** The test was wrong. A stream may hold two windows of memory, and what two round trips carry. At 20 MB/s and
memory that packs to 1%, each millisecond of measured round trip is 4 MB more, and the test allowed 6 MB for that. With
20 ms added each way, it failed with no load.

**Fix.** Its lease is 50 KB/s, so even the longest round trip that is believed adds 2.5 MB. The assertions are the same.
It now also runs with that delay.
