# Another rack's start reopened a window

Found by a model-run test of requests and later files. A VM that had missed its window switched over after `evacuate
--rack OTHER --start`.

**Cause.** All windows in seconds counted from one time, which a new start reset.

**Fix.** A VM that was asked for earlier, and that the new command does not ask for, keeps the time that its windows
count from.

**Test.** `LaterStartsTest.itReopensNoWindowOfAVmThatItDoesNotAskFor`.

**Cost.** A field in `VmState`. The check before an evacuation does not know of it, so it can miss that such a VM stays
blocked. It is a rule of log format 3.
