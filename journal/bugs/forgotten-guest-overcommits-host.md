# New files forgot a running guest for a moment

Found by a model-run test of requests and later files. Another VM was admitted to its host before it was found again,
and the host was overcommitted.

**Cause.** A plain guest that the files lacked was dropped, on the ground that its agent would list it again.

**Fix.** `LeftOut` keeps every VM that a hypervisor has listed and that runs, or has a group, limits, rules, a reason to
move cold or an unmet request. If its host is dropped too, it is kept as gone.

**Test.** `LaterFilesTest.aGuestThatRunsTakesItsRoomWhateverTheFilesSay`.

**Cost.** Such VMs stay in the ledger, within its old bound of twice the inventory and 10,000 more. It is a rule of log
format 3.
