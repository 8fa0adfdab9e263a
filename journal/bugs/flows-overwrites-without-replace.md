# `import flows` overwrote a `traffic.csv` without `--replace`

**Found by** a model-run test of the files and imports. A file whose rows named no two listed VMs was replaced.

**Cause.** The check looked at the rows that were left after filtering.

**Fix.** It asks whether the file has any row. Tables are also written in one step (`WholeFile`), so a full disk leaves
the old file.

**Test.** `ImportCommandTest.trafficOfVmsThatAreNotListedIsNotReplacedUnasked` and
`SiteReaderTest.aTableThatCannotBeWrittenToItsEndLeavesTheOldOne`.

**Cost.** None.
