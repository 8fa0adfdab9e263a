# Records after nfdump's first summary were ignored

**Found by** a model-run test of the files and imports. Two runs appended to one file gave 30 records of 60.

**Cause.** The word `Summary` ended the file.

**Fix.** It skips only its own three rows.

**Test.** `ImportCommandTest.recordsAfterASummaryAreRead`.

**Cost.** None.
