# A paused `qemu-nbd` woke and overwrote newer data

**Found by** a model-run test of guests and their disks. The server of a raw seed was paused for 40 s, and the guest
landed with 320 KiB of old data.

**Cause.** The agent forgot a stream before it had seen its server end. The next stream started a second one, and raw
images let both write.

**Fix.** A stream is forgotten only once it has closed, and no stream opens copies that any process has locked, which
also covers an earlier agent's server.

**Test.** `DiskIdentityIT.aCopyThatAnEarlierServerStillHasOpenGetsNoSecondWriter`.

**Cost.** The seed fails, with that reason, for as long as the old server hangs.
