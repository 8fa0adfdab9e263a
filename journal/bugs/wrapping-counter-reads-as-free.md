# A cached counter of 32 bits made a busy link look free

**Found by** a model-run reading of the code. At 25.6 Gbps such a counter wraps twice between refreshes of 3 s, and what
was left read as 2.7 Gbps.

**Cause.** A fall was taken for a reset, and the next rises were believed.

**Fix.** A counter that has fallen, and has never been seen past 2^32, gives no rate where the link could carry that much
between two changes. The link then counts as having no fresh counters, and status says so.

**Test.** `CounterHistoryTest.aCounterOf32BitsGivesNoRateIfItCanWrapUnseen`.

**Cost.** A cached 64-bit counter that is reset within its first 4 GB is doubted until it has counted that much. Before
its first fall, a short counter cannot be told from a young one.
