# `import flows` ignored a sampling rate

**Found by** a model-run test of the files and imports. goflow's records gave 0.098 Mbps for 100.

**Cause.** The column was unknown, and this reader never named the columns that it ignored.

**Fix.** Bytes are multiplied by it, with a note. This reader and that of `--racks` name their ignored columns.

**Test.** `ImportCommandTest.sampledBytesAreMultipliedByTheirRate`.

**Cost.** None.
