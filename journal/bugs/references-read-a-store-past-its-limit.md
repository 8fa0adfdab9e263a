# References read a compressed image at four times its store's limit

**Found by** a model-run test of streams.

**Cause.** The source charged 4 KiB for a page that cost a cluster, and learnt of the rest only from answers, which late
chunks did not get.

**Fix.** Each offer carries the stream's rate, and the destination paces its reads by what they really take. Late chunks
are answered too.

**Test.** `ReadWindowTest.readsOfWholeClustersKeepToTheRate`.

**Cost.** Four bytes at the end of each offer, which earlier agents ignore.
