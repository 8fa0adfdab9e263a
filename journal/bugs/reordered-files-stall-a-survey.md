# A survey of reordered rows took minutes

**Found by** surveys of 15,000 VMs on three schedulers, on crowded cores. With 20 pairs of rows swapped, one took 10 to 26 s. With the rows
shuffled it had no answer after 80 s, and the client's repeats had three threads at it.

**Cause.** `Splice` compared each row with the next 4,096, and never looked back. One row that had moved up made all that it had passed into misses.

**Fix.** It looks 128 rows ahead, and after 1,000 misses uses an index of the old rows. An index from the start would be simpler, but would hash
a million rows and their flows for a survey that changes a few. The log's form is the same.

**Test.** `SpliceTest`, which counts comparisons.
