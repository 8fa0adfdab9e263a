# A VM that the files lack was checked without its rules or measurements

**Found by** a model-run test of the operator's tools. `evacuate` said "Fits", and the VM was blocked at once.

**Cause.** `Preview` took measurements only for the rows of the files, and made the other VMs up with no rules.

**Fix.** It takes each VM's rules from `terms`, and its limits as the log will keep them. Measurements are applied after
such VMs are added.

**Test.** `TrueStatusTest.aVmThatTheFilesDropIsCheckedWithItsRules`.
`TrueStatusTest.aVmThatTheFilesDropIsCheckedWithItsMeasuredWrites`.

**Cost.** None.
