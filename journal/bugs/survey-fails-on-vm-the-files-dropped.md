# A survey kept failing for a VM that the files had dropped

**Found by** a model-run test of the command line and the API. A deleted trial guest was a `PROBLEM` for ever.

**Cause.** It listed every gone VM that the log keeps.

**Fix.** It lists only those of the surveyed files.

**Test.** `OperatorIT.aSurveyNamesTheListedVmsThatDoNotRunAndNoOthers`.

**Cost.** None.
