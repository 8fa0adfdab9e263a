# A compressed seed of an idle disk never ended

**Found by** `prepare` on six real guests with 60 MiB of data each. Four seeds stood still for 200 s, until their disks were written
again. A `return` then stood still in the same way.

**Cause.** The stream gathers a batch for as long as much more is expected. A seed counts unflushed bytes as left, so the stream kept
the checkpoint that would have had them flushed. A better estimate would not do, since the reader is already blocked when it changes.

**Fix.** After a lull of 50 ms, one read of a stream of disks gives nothing, and that ends the batch.

**Test.** `CompressedStreamTest.anIdleDisksLastRecordIsSentThoughMoreIsExpected`.
