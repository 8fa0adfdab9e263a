# `return` left a VM that had first been moved in

Found by a model-run test of requests and later files. It was in the other hall at the first survey, and so counted as
never having left.

**Cause.** A VM's own host was set by the first files, and never renewed.

**Fix.** It is renewed when the VM is found in the hall being emptied, and when a move takes it out of that hall.

**Test.** `WayHomeTest.aVmThatWasFirstMovedInReturnsToo`.

**Cost.** It is a rule of log format 3.
