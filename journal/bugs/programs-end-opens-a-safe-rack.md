# The end of a program opened a safe rack

Found by a model-run test of the fixes for safe racks. A drain was ended while its program worked. The rack was called safe, and
another drain filled it once the program had ended.

**Cause.** A host that only a program held counted as out, and so was never reserved.

**Fix.** Such a host is reserved like any other of its hall.

**Test.** `DrainReachTest.aHostThatOnlyAProgramHoldsIsReservedForTheDrainThatMayThenFillIt`.
