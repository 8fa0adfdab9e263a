# Migration's count was subtracted from a total of another time

**Found by** a model-run reading of the code.

**Cause.** Both counters were read between the total's changes. Where they were refreshed at different times,
migration's part mostly read as nothing, so that it made way for its own bytes, and now and then as more than the total.

**Fix.** A part that rises by over 1.5 times its whole is out of step. It is left out for the next two minutes, and the
agents' own counts are used.

**Test.** `CounterHistoryTest.migrationsPartCountsOnlyIfItIsRefreshedWithTheTotal`.

**Cost.** Such a link keeps 3% free, as any does that counts only a total. A part that changes at every second refresh
of the total can pass unnoticed. That only costs room, since the higher of two readings counts.
