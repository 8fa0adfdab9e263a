# A dropped row came back with the site's old limits

**Found by** a model-run test of the ledger. Files dropped the row of a guest that was off, and later files forbade
throttling. The guest was booted, and throttled by 95%.

**Cause.** The row was stored with the limits of that moment, and no later inventory touched it.

**Fix.** Each inventory tightens such rows by the rule for VMs that are kept.

**Test.** `TurningUpTest.aDroppedRowComesBackWithTheStricterLimitsOfLaterFiles`.

**Cost.** A pass over at most 10,000 rows for each new inventory.
