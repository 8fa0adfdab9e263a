# A move back was forgotten while its guest was off

Found by a model-run test of the ledger. A guest with no row in the files was off for two minutes, and came back as a new VM.

**Cause.** `LeftOut` kept a VM for the evacuation's requests only.

**Fix.** It keeps one with any move back. While there is room it also keeps one whose last move a `move --back` could undo.

**Test.** `MovesBackTest.itOutlastsItsGuestsAbsence`.

**Cost.** Up to 5,000 deleted VMs stay in the ledger for that.
