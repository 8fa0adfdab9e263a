# `prepare` seeded nothing after a return

**Found by** a model-run test of requests, on real processes.

**How it showed.** After a return from several halls it said "No disk has to move". After a trial move and its move back, it left that VM out.

**Cause.** A VM that was asked back into the hall was never prepared, though it had long arrived.

**Fix.** Only a move back that is still pending keeps it out.

**Test.** `RankedRequestsTest.aVmThatHasMovedBackIsPreparedAgain`.

**Cost.** A VM that is moved back in a prepared night is seeded again. `exclude` prevents that.
