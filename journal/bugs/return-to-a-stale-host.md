# `return` used the host of the first survey

Found by a model-run test of requests and later files. A VM that was restarted elsewhere before the night went back to
its older host.

**Cause.** A VM's own host was set by the first files, and never renewed.

**Fix.** It is renewed when the VM is found in the hall being emptied, and when a move takes it out of that hall.

**Test.** `WayHomeTest.aVmThatWasRestartedElsewhereReturnsThere`.

**Cost.** It is a rule of log format 3.
