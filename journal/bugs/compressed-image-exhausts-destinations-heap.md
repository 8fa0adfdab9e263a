# References to large compressed clusters killed the destination's agent

**Found by** a model-run test of streams.

**Cause.** Each of 256 readers held a packed cluster of 2 MiB, a buffer as large, and up to three unpacked copies.

**Fix.** A cluster is read in pieces of 128 KiB, and what precedes the wanted pages is unpacked and dropped.

**Test.** `ImageChainIT.aPageOfALargeCompressedClusterTakesLittleOfTheHeap`.

**Cost.** A large cluster takes several reads, though only as far as the wanted pages.
