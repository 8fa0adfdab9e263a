# A return was "Done" though its VM in a further hall was cancelled

**Found by** a model-run test of the core. The verdict was green, and `--watch` exited with 0.

**Cause.** A cancelled VM counted as given up only in the hall that was being emptied.

**Fix.** It counts in any hall, unless what was cancelled is a move back.

**Test.** `TrueStatusTest.aReturnIsGivenUp…`. **Cost.** None.
