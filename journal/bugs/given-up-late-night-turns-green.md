# A late night that was given up turned green

**Found by** a model-run test of the fixes to drains. After the deadline the night was cancelled, and its last VM was shut down and resolved as gone. It then read "Done", and `--watch` exited with 0.

**Cause.** `Dropouts` dated only the VMs in the evacuation's scope, which `cancel --all` and `drain --end evacuation` end. Status judges a night with no scope by every VM.

**Fix.** `Dropouts` now does the same. To date the cancel instead would have missed a night that is given up in time, and whose VM is still there at the deadline.

**Test.** `TrueStatusTest.soDoesOneThatWasGivenUpFirst`.

**Cost.** Once a night was called off, the VM of any later `move` out that ends after the old deadline leaves it late. Status already called it late while that move was pending.
