# A switch with many ports left every link without counters

**Found by** a model-run reading of the code.

**Cause.** Each read asked Prometheus for five minutes of raw samples. At a scrape a second, about 420 ports passed the
4 MiB that an answer may have.

**Fix.** An answer may have 8 MiB. A selector whose answer fails is asked for 75 s instead, and stays so while that
answer is long. That is enough to tell an idle counter from a cached one.

**Test.** `PrometheusCountersTest.aSwitchWithAThousandPortsScrapedEverySecondIsRead`.

**Cost.** A read that fails asks twice. Past about 3,000 such ports the selector must be narrowed.
