# A late night turned green when its last VM was shut down

**Found by** a model-run test of the core. A blocked VM ran past the deadline and was then shut down. The verdict became "Done", in time. An `exclude` did the same.

**Cause.** With nothing left, only the last switchover and cancels could make a night late.

**Fix.** The log dates the last VM that ended or was excluded before it had moved (`Dropouts`). If that was after the deadline, the night is late, and ended then.

**Test.** `TrueStatusTest.aLateNightStaysLate…`.

**Cost.** One field in format 5. The log knows only when it learnt of an end, so a host that died in time, and is declared off too late, makes the night late.
