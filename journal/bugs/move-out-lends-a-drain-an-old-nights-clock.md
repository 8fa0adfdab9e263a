# A pending move lends a drain a finished night's clock

**Open. Found by** a model-run test of the fixes to drains. In one run, a guest with a `not_before` of 20 s was stopped 7 s after its drain.

**Likely cause.** `Requests.ofTheNight` counts that move.

No fix has been tried, and it has no test yet.
