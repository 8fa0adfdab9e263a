# `return` left the VMs of a host that was carried to the other hall

Found by a model-run test of the command line. They counted as having begun there.

**Cause.** Where a VM began was judged by its host's hall in the latest files.

**Fix.** A VM that a move took from its own host to the other hall returns, wherever that host is now.

**Test.** `WayHomeTest.soDoesOneWhoseHostWasCarriedToTheOtherHall`.

**Cost.** It is a rule of log format 3.
