# In a lab, the seed of an idle disk never ended

**Found by** a model-run test of histories.

**Cause.** A stream's reader sent what it had gathered only after a lull of 50 ms. The stand-in puts a few bytes every 20 ms, so its last data stayed at the source.

**Fix.** `Multiplexer` adds up the waits, so no trickle can hold data back.

**Test.** `MultiplexerTest.aTrickleOfRecordsDoesNotKeepTheReaderFromSending`.

**Cost.** A slow disk's stream sends a short frame for each 50 ms of waiting.
