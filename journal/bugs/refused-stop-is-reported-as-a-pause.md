# A stop that the driver refused is reported as a pause

**Open. Found by** a model-run test of the drivers, once. A guest was refused before its `stop`, and its report gave `least_pause_s` 0.10.

**Cause,** as read from the code. `Sending.stop` notes the time before it asks the driver, since the answer may be lost with the
attachment. It does not take that note back when the driver refuses before it has touched the guest.

**Fix.** None has been tried. The driver's refusal must say that the guest was not stopped, as other failures cannot.

**Test.** None.
