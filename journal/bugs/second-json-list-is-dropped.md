# Only the first of two lists in a JSON file was read

**Found by** a model-run test of the files and imports. Two runs of `server list` appended to one file gave 3 VMs of 9,
and "Fits".

**Cause.** `Json.read` stopped after the first value.

**Fix.** It refuses a second value, by its line. That covers all five lists, `--like` and the cluster file.

**Test.** `ImportCommandTest.aSecondListInAFileIsRefused`.

**Cost.** None.
