# A watched evacuate did not print one JSON value a line

**Found by** a model-run test of the command line and the API. Its first value took 114 lines.

**Cause.** The outcome was always indented.

**Fix.** With `--watch` it takes one line.

**Test.** `OperatorIT.aWatchedNightThatIsGivenUpEndsInFailureAndPrintsAValueALine`.

**Cost.** None.
