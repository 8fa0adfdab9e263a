# Moving back the VM that was late made the night on time

**Found by** a model-run test of the core. One VM left after the deadline, or had yet to, and was asked back. "Deadline missed" became "Done".

**Cause.** Status judges a night by the VMs that it has now. The log dated only those that ended or were excluded.

**Fix.** It also dates a VM that is asked the other way before it has left, and the first that leaves after the deadline.

**Test.** `TrueStatusTest.andOneWhoseLateVmIsAskedBackOrThatIsScheduledAgain`.

**Cost.** If the last late VM is moved back, the night's end is shown as that of an earlier late one.
