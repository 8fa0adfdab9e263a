# A guest that files left out lost its group and limits

Found by a model-run test of requests and later files. It was shut down, left out of an export and booted again. It was
then throttled against its limit, and moved without its group.

**Cause.** A VM that the files lacked was kept only if a command had named it, or if it ran under placement rules.

**Fix.** `LeftOut` keeps every VM that a hypervisor has listed and that runs, or has a group, limits, rules, a reason to
move cold or an unmet request. If its host is dropped too, it is kept as gone.

**Test.** `LaterFilesTest.aVmThatIsLeftOutKeepsItsGroupAndLimits`, `LaterFilesTest.aGoneVmThatIsLeftOutKeepsItsRequest`.

**Cost.** Such VMs stay in the ledger, within its old bound of twice the inventory and 10,000 more. It is a rule of log
format 3.
