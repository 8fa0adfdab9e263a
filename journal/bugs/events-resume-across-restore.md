# `events --after` goes on in another history after a restore

**Open. Found by** a model-run test of backup and restore. A reader missed `RACK_UNSAFE`, and so held a rack safe while a guest
ran there (2 of 2).

**Cause,** as read from the code. `EventStreams.serve` refuses only an index past the last, and a restored cluster uses
indexes again.

**Fix.** None has been tried.

**Test.** `checks/known/tools/events-resume-across-restore` is expected to fail.
