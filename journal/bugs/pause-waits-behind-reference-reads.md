# On a slow store a guest's pause waited behind the reads of references

**Found by** a model-run test of streams. With 40 ms for each read, five pauses took 1.4 s each, and the VM was blocked.

**Cause.** The destination began 32 reads at once, whatever its store did with them. None can be called back, and QEMU's
own reads in the switchover queued behind them.

**Fix.** `ReadWindow` begins with one read, adds one for each that takes under 25 ms, and halves after a slower one.
After a lone slow read it rests for nine times as long. Holding the stop until all reads had ended was declined: the
leader counts that time as pause, and a read may never end.

**Test.** `ReadWindowTest` and `ReferencesTest.storageThatHasYetToServeAReadIsGivenNoSecond`.

**Cost.** A store that needs over 25 ms for one read serves few references. One that slows down just before a stop can
still cost that attempt.
