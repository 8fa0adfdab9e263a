# In a lab, the seed of an idle disk never ended

**Found by** a model-run test of histories.

**Cause.** Both ends of a stream gather bytes into batches, and passed a short batch on only after a lull. The stand-in sends a few bytes every 20 ms,
so no lull came, and its last data stayed in the destination's buffer.

**Fix.** The destination passes on what it has every quarter of a second. The source's `Multiplexer` adds up its waits.
That was the first guess, and the lab still hung with it alone.

**Tests.** `CompressedStreamTest.aTrickleThatFillsNoBatchIsDelivered`, `MultiplexerTest.aTrickleOfRecordsDoesNotKeepTheReaderFromSending`.

**Cost.** Four short writes a second for each lane.
