# A plan's report was green though an excluded VM stayed

**Found by** a model-run test of the web page. It said "Fits", and gave the VM no reason.

**Cause.** Its tone came from whether the due VMs fit.

**Fix.** The verdict, a notice, the row and the text of `plan` all name the VMs that stay.

**Test.** `OperatorIT.aPlansReportSaysThatAnExcludedVmStays`.

**Cost.** None.
