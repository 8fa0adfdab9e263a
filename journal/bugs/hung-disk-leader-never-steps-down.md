# A leader with its standard error on a hung disk never stepped down

**Found by** a model-run test of the log. With its file system frozen it sent heartbeats for 40 s, and no command
committed.

**Cause.** The tick logged a line before stepping down, and blocked in it. Any other thread that logged, Ratis's too,
would have blocked likewise.

**Fix.** A scheduler's standard error goes through a bounded queue (`QueuedOutput`), so no thread waits for it. The tick
steps down first, and the check of free space has its own thread.

**Test.** `QueuedOutputTest`.

**Cost.** Past 4 MiB of unwritten output, lines are dropped and counted. A kill can lose the last lines.
