# A VM marked to move cold was moved live

Found by a model-run test of requests and later files. The night's files left it out. It was found again with no mark,
and moved.

**Cause.** The mark was not among the reasons to keep a VM that the files lack.

**Fix.** `LeftOut` keeps every VM that a hypervisor has listed and that runs, or has a group, limits, rules, a reason to
move cold or an unmet request. If its host is dropped too, it is kept as gone.

**Test.** `LaterFilesTest.aVmThatIsLeftOutKeepsItsReasonToMoveCold`.

**Cost.** Such VMs stay in the ledger, within its old bound of twice the inventory and 10,000 more. It is a rule of log
format 3.
