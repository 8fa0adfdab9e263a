# A slow exporter delayed the answer to a surge twentyfold

**Found by** a model-run test of the links. Behind an exporter that took 1 s, migration left the tenants' room after 17
s.

**Cause.** A request's whole time counted as doubt, and a span had to be twenty times its doubt.

**Fix.** An exporter reads at the same point of each request, so only the difference from its usual delay is doubt. A
span of 2 s or more may be 15% in doubt, and its reading leaves that margin.

**Test.** `CountersTest.anExporterThatIsAlwaysAsSlowShowsASurgeAtItsNextAnswer`, which replaces a test that asked for
the span of 15 s, and `anExporterWhoseDelayVariesIsReadWithinItsStatedError`.

**Cost.** An exporter with a steady delay that reads at random points within it gives noisy rates. Their peaks are held,
so that costs room.
