# A survey passed a listed VM that no hypervisor has

**Found by** a model-run test of the command line and the API. It found no problem with a misspelt row.

**Cause.** It listed only `GONE` VMs, and one that was never seen is `UNKNOWN`.

**Fix.** It lists the VMs of the surveyed files that are in either state.

**Test.** `OperatorIT.aSurveyNamesTheListedVmsThatDoNotRunAndNoOthers`.

**Cost.** None.
